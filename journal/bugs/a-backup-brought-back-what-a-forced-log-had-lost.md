# A backup brought back a payment that a forced log had lost, and it was made

- **Topic:** Restores and recoveries

**Found by** a model that tested the fence and the grant, in four runs of four.

**How it showed.** A backup had an open payment. The log was then forced from a replica that lacked it, and the chain went on. Its `finalBy` passed, and its wallet saw `null`. When that backup was restored, the payment was made.

**Cause.** [The grant](../a-recovery-refuses-what-it-cannot-prove.md) spares positions of the log. Those were the forced log's, and the backup had other records there.

**Fix.** The record of a block now says which history of the log its amendment names, and the log says which it descends from. A run of blocks that ends on any other history spares only as far as final blocks had covered the present log.
If the log does not answer and its answer would matter, `reopen` refuses.

| Option | Verdict (argued) |
| --- | --- |
| Compare each block's digest of the log with the restored log | The restored log ends inside a block, and no digest can vouch for a part of one. That block has all that a backup holds past its head. |
| Put the log's history in each proof of a commit | The archive keeps proofs only since its last snapshot. A recovery that had lost nothing would then void an older backup's final payments. |
| Grant only the last history's blocks on this log | A second restore of one backup would expire what was final both times. |
| Have the log report where it forked | That is exact, but needs a new replicated command, and a chain of such reports across several recoveries. |
| **Name the log in the block's record, and take the lesser of the two ends** | **Kept.** No replicated format changes. |

**Cost.** A payment that a backup has, and that first became final after a later recovery of the log, expires. One that was final before a restore which lost it runs again from a newer backup, as it would if anybody sent it again.
The records of `709bc6a5` do not name the log, so take a new backup after the upgrade.

**Tests.** `a_payment_that_a_forced_log_had_lost_expires_when_a_backup_brings_it_back`. The two beside it show that final payments still run after a second restore, and from a backup that was taken just after a recovery. `crates/refusals` has three tests of the rule alone.
