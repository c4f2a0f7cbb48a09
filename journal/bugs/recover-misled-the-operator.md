# `replica recover` and the manual misled the operator in four cases

- **Topic:** Restores and recoveries

**Found by** a model that followed the manual's steps, and the last by one that tested recoveries. None lost data.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Undoing a restore halted if the old folders had the alarm `superseded`. | Forcing lifts only the survivor's alarm. | The manual says to start the others on empty folders, and the survivor names those that it waits for. | `lapsing::a_forced_replica_waits_for_the_one_that_has_a_later_write`, for the naming |
| Two disks that came back after a forced recovery raised no alarm, and the command called them old. With `--force` it then waited in vain. | They are behind their marks and a majority, so nobody is elected, and only a leader's copy raises the alarm. | The command names disks from before a recovery, and says how to keep them. It ends as soon as a replica raises an alarm. | `recover_says_which_disks_may_hold_what_an_earlier_recovery_gave_up` |
| After a power cut of over 15 minutes it forced the ledger, waited 120 s and blamed a copy. | The group was waiting for `confirm-time`. | It says so and stops, before it forces anything if the replicas have said so by then. | `a_leap_is_not_taken_although_every_machine_reboots_inside_it` |
| A recovery from a survivor that had missed a replacement brought a removed voter back, and `status` was silent. It was seen once. | The replacement is among the entries that were given up. | `status` names a voter that is not in the topology. It still exits with 0, as it does for any one dead replica. | `survey::tests::a_voter_that_a_recovery_has_brought_back_is_named`; it was not repeated on real processes |

**Cost.** The command asks every node for its status while it waits.
