# A longer limit moved an expired payment's `finalBy`

- **Topic:** Rules of the chain

**Found by** a model that tested deadlines on real processes.

**How it showed.** In a stall the operator lengthened the limit twice. A payment that had expired 8 s after its acceptance then showed a `finalBy` 60 s after it, which had yet to come.

**Cause.** Harrowgate keeps only the last two limits, and the status applied the older of those to a payment that had expired under a third.

**Fix.** Once a limit has grown, a payment that had expired by the last change has no `finalBy`. To keep the true time, every heartbeat would need the earlier limits. Capping it at the time of the change would still move it.

**Test.** `no_longer_limit_gives_an_expired_transaction_a_later_time`.

**Cost.** Such a payment also loses a `finalBy` that was still right, since a heartbeat cannot tell one change from two. It has that status only until a block refuses it.
