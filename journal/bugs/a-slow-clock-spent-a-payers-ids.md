# A slow clock spent a `Payer`'s IDs

- **Topic:** Wallets

**Found by** a model that tested the outside libraries, on real processes.

**How it showed.** With its host's clock 90 s slow, a `Payer` saved `not paid: expired` for every ID, though nothing had reached the chain. They stayed so once the clock was right.

**Cause.** It did not tell bytes that were never accepted from a payment that the chain had let expire. One release signed again after both, and so paid what had been called `expired`. The next signed again after neither.

**Fix.** [The state machine](../a-verdict-never-changes.md) has them as two events. An attempt that is late at once gives `unknown`, and names the clock.

**Tests.** "a clock that is slow spends no ID" in `tests/clients/paying.test.ts`, and three planted mistakes in `machine.test.ts`.
