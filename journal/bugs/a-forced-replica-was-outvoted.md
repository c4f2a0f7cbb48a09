# A forced replica that died was outvoted by the history that was given up

- **Topic:** Restores and recoveries

**Found by** a model that tested restores from outside.

**How it showed.** A forced replica was killed between its election and the end of the others' copies. They elected one of their own, so the group went on with the history that the operator had given up.

**Cause.** Two guards ended too soon. The others were held only until there was a leader, and only in memory. They also did not stand while their vote was the forced start's, but the forced replica's own election replaced that vote.

**Fix.** A replica does not stand while its vote is from after a recovery that its log has not been through. Both are on its disk, so this outlasts restarts. The exception is a replica that an operator has just told to go on.
Keeping the holds until each copy had ended would not have been enough, since a hold ends after 10 s of silence, or at a restart.

**Test.** `the_history_that_was_given_up_elects_nobody_while_the_forced_member_is_away`, in `crates/raft`.

**Cost.** If the forced replica is lost for good in that window, the group stays halted until an operator recovers it again. So does a group whose replicas all restart between `recover --force` and its first entry.
