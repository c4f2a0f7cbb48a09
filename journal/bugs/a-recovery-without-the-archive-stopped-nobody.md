# A recovery without the archive stopped no old hosts

- **Topic:** Restores and recoveries
- **Overturned by:** [the lease](../a-lease-from-the-archive.md), which replaces this guard

**Found by** the model that made [recoveries name what they replace](woken-hosts-still-served.md), which listed what that left open.

**How it showed.** A ledger was forced while the archive was away. Its old disk later started again, read the archive, and acknowledged transfers.

**Cause.** Such a recovery claims its epoch late, with no operator at hand, so the epoch names nobody. A waking replica asked only whether it had been named.

**Fix.** A group that has stood still for 10 s also waits if its group's current epoch is that of a later recovery. A replica that had to wait for the archive reads it again after 3 s, since the forced group can claim only once it is back.

Having the late claim name its parent was rejected again, since a trial on a copied disk would stop the live chain for good. Waiting can be ended with `kestrel replica confirm-epoch`.

**Cost.** After such a trial, the real chain needs that command at each long stop, until `kestrel bootstrap --replace` settles the matter. A group that has waited for the archive resumes 3 s later.

**What is left.** Old hosts that never stood still, or that read the archive before the forced group has claimed its epoch, go on until the operator names them. `kestrel status` fails on both clusters until then.

**Tests.** `hosts_that_wake_after_a_recovery_without_the_archive_acknowledge_nothing`, and `hosts_that_wake_before_the_archive_knows_of_a_recovery_acknowledge_nothing`, which is expected to fail.
