# `settle` said `paid` twice for one payment

- **Topic:** Wallets

**Found by** a model that tested the client packages, on real processes.

**How it showed.** With the manual's recipe and no fault, two equal orders at once both got `paid`, and one payment was made. It showed in 15 to 35 of 40 pairs, in four runs.

**Cause.** `withDeadlines` added a time and no ID. Two payments that were prepared in one millisecond had the same nonce, price and time, and so the same bytes.

**Fix.** Whatever adds a limit adds an ID too: both `withDeadlines`, `with_deadline`, `kestrelWallet` and `acceptBefore`. It costs 4,300 gas. [The design](../a-verdict-never-changes.md) says why `settle` still takes other bytes.

**Test.** "equal payments that are prepared in one millisecond have different bytes" in `tests/clients/deadlines.test.ts`.
