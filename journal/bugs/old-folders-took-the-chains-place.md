# Old folders that merely ran again took the chain's place

- **Topic:** Restores and recoveries

**Found by** a model that tested the archive from outside.

**How it showed.** A restored chain died. A ledger then ran for a few seconds on its folders from before the restore. The next restore from the archive took that history, exited with 0, and lost 20 of 20 allocations.

**Cause.** An older history that had the last word was taken for a chain that had gone on after [a drill](a-drill-took-over-the-archive.md). Having the last word does not show that.

**Fix.** A later history that an older one has outlived is left out without `--history` in two cases only.

- The older one ran beside it all along. Its notes must show the later one moving, and never more than five of that one's pieces between two notes. That needs no clock.
- The later one has nothing to lose. It was still closed for review at its snapshot, and no entry after that is an edit or commits a transaction. Its log has no transaction past that snapshot's head.

The plan asks this of every such pair in the archive, so a forced recovery of the old folders does not hide the question. `status` names both histories in a note, and does not fail.

**A first version** also let the older history win once it had made as many changes as the later one ever did, so that two existing tests could stay. In those the chain is stopped, a restore is reopened and finalizes a payment, and the old folders come back.
That archive is the same as this bug's, and a test with five payments on the old folders still lost the restored chain. The count also fell short when a piece was missing. So that rule was dropped, and the two tests now expect a refusal and then restore with `--history`:
`a_restore_that_was_given_up_does_not_take_the_chains_place` and `whatever_the_archive_has_been_through_a_restore_is_right_or_refused`.

**A second version** read only the ledger to tell that a history was unused. A model that tried to break it sent a withdrawal and 20 payments during the review, which all waited behind the leg, and the restore dropped all 21.
The log is now read too, and `old_folders_do_not_drop_what_a_restored_log_accepted_during_the_review` tests that. Transactions that were in flight at the backup count as well, so such a restore needs `--history` once it is given up.

**Tests.** `folders_from_before_a_restore_that_merely_run_again_do_not_take_the_chains_place`, which failed before, and `old_hosts_that_take_a_payment_and_are_forced_do_not_take_the_chains_place`.
For the other direction, `a_restore_that_was_given_up_unused_leaves_no_choice_to_make` and `a_lineage_that_was_silent_for_part_of_anothers_life_did_not_run_beside_it`.

**Cost.** After a restore that was used and then given up, every restore from the archive needs `--history` until that history is removed. So it does after a drill during which the chain's leader took no note for about 10 s.

**Left** (argued). Old hosts that are never stopped, and outlive the restored chain, leave the same archive as a chain beside a drill. `status` fails on both for all that time.
