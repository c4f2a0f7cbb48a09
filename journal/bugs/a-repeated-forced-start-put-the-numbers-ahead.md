# A repeated forced start put the ledger's numbers days ahead

- **Topic:** Restores and recoveries

**Found by** a model that tried to break [the fix for killed forced starts](a-killed-forced-start-beat-a-later-order.md). The bug is older than that fix.

**How it showed.** After an outage of over a minute, a forced start was killed just after its checkpoint, and run again. Banks' update numbers were then 3.6 days ahead of the time. After a later recovery an undone cursor got no `history_restored`, two events
shared a number, and `status` asked for a choice of history without cause.

**Cause.** The second start found the first one's numbers beside the time from before the outage. It took that for a recovery whose clock had been ahead, and made a blind jump, which the numbers of later recoveries do not outrun.

**Fix.** A forced start that finds the ledger's time unmoved since its last jump goes by the recovery's number. That also covers a new order on a replica that has just been forced, which skipping the second jump in replication would not.

**Test.** `restores::a_forced_start_that_is_repeated_after_an_outage_keeps_the_numbers_in_step_with_the_time`, in the ledger.

**The same for running replicas.** The first fix left a recovery of running replicas alone, since that is a replicated entry which 0.2.0 may have applied. Just after a forced start it still jumped blindly, by 2 × 10^10.
It now follows the new rule once version 3 has begun, which 0.2.0 never saw. `a_recovery_of_running_replicas_just_after_a_forced_start_keeps_the_numbers_in_step_too` failed before. This was shown in memory, and not on real processes.

**Cost** (argued). If the first recovery's clock really was ahead, the survivor stopped at that very jump, and the lost history gave one party over 64,000 updates, the next recovery's numbers may not be beyond those.
