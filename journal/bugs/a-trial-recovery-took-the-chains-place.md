# A trial of a forced recovery took the chain's place once it was reopened

- **Topic:** Restores and recoveries

**Found by** the model that wrote the rule for [drills](a-drill-took-over-the-archive.md), as its limit.

**How it showed.** The chain stopped, and an operator tried a forced recovery on an older copy of a ledger's disk, which shared the archive, and reopened it.
The real restore from the archive then brought back the trial with exit code 0, and a final payment was gone.

**Cause.** There were two rules. One compared a restored generation with what the archive can restore of earlier ones. The other followed forced recoveries back
only to the last reopening, which it took for the operator's consent. But a trial runs the same commands as the real thing, so reopening shows nothing.

**Fix.** The second rule is gone, with the tracking of reopenings. The first now covers every jump: the ledger's own numbers say which recovery each one was.
A forced recovery is allowed the 10 s that a restore may lose anyway, since the best survivor can be a little behind the archive. Old disks have no known age, so they always need a choice.

**What was considered.** Running the second rule without its stop at a reopening was the shortest change. It judged by when a history ended, and not by what can be restored of it,
so a restore that had rightly accepted a loss would have needed `--history` for good.

**A first version** compared a history only with those of lower rank. A model that tried to break it forced a disk that had been moved aside for an earlier restore. That trial was of the older generation,
and the restore dropped the whole newer one. A recovery's number is above every other in the archive, so it now says which began first, whatever the generations.
Old hosts that merely run again after a restored chain has died were [a bug of their own](old-folders-took-the-chains-place.md).

**Tests.** `a_trial_recovery_on_a_disk_from_before_a_restore_does_not_take_the_chains_place`, `a_trial_recovery_on_a_copied_disk_does_not_take_the_chains_place_by_being_reopened`, and `recoveries_that_lost_nothing_leave_no_choice_to_make` for the other direction.

**Cost.** After a real recovery that undid over 10 s, every later restore from the archive needs `--history` until the undone history is removed, and `status` gives the name.
A plan reads the snapshot and entries of each earlier history that began with a recovery.
