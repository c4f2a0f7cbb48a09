# An edit completed after its `closesBy`

- **Topic:** Banks

**Found by** a model that tested the banks' API from outside.

**How it showed.** With the builders paused, a revocation completed up to 123 ms after the time that the bank had been given.

**Cause.** Harrowgate's time moves only with commands, and holds lapsed at the first one at or after the deadline. An idle leader ticks every 60 to 80 ms.

**Fix.** Holds lapse 250 ms before the deadline. That applies only once version 3 has begun, because old entries are applied again at a restart, and an earlier lapse could turn an old commit into a rejection.

**Test.** `version_3::an_edit_completes_by_its_deadline_whenever_the_ticks_come`.

**Cost.** Blocks in flight have 59.75 s in place of 60. A ledger that commits nothing for 250 ms, as in an election, is still late by the rest of that pause.
