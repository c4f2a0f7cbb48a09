# `settle` gave no verdict beside a node that had it

- **Topic:** Wallets

**Found by** a model that tested the client packages, on real processes.

**How it showed.** While nodes shed sends, `settle` said `unknown` of a final payment and of an expired one. With a limit of 20 s and two URLs, five calls in a row all went to a frozen node.

**Cause.** It asked for a status only after a send had been answered. And an attempt that the caller's limit had ended did not move the connection on.

**Fix.** [A failed send is followed by a look](../a-verdict-never-changes.md), and every failed attempt moves on. So does a stale status that is still open, which had tied `settle` to a node that was cut off.

**Tests.** "`settle` has the verdict of a node that sheds every send", "so is one that outlasts only the caller's own limit" and "`settle` leaves a node that is cut off" in `tests/clients/connection.test.ts`.
