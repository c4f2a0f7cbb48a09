# A drill, or a restore that was given up, took over the archive

- **Topic:** Restores and recoveries

**Found by** two models that tested restores and the operator's procedures from outside.

**How it showed.** After a drill that shared the archive, the live chain's restore brought back the drill: head 70 came back as 13. A restore that was given up did the same, with 40 of 40 withdrawals.
A second total loss just after a restore could not be restored at all.

**Cause.** A restore took the highest generation, and looked at no other. Three snapshot slots were shared by all histories.

**Fix.** Each of the ledger's leaders notes in the archive how far it has seen every other history get. A restore takes the history that has outlived all others. If a later history ran beside
an earlier one and had the last word, or nothing says which came last, it lists them and needs `--history`. A history with no usable snapshot falls back to the one before, and its life counts as loss.
The next generation is above every one in the archive.

**What was considered.** Taking the history that was written last needs no notes. But it rests on clocks, and a restore on machines with slow clocks looks exactly like a drill.

**Tests.** Those of `backup::histories` in `kestrel-ledger`, `a_restore_that_was_given_up_does_not_take_the_chains_place` and `a_second_loss_before_the_new_generations_first_snapshot_is_restored_too`.

**Cost.** The ledger's leader lists the archive's histories as often as every 2 s.

## A drill that began after the chain had died

**Found by** the model that wrote the fix above, as its limit.

**Cause.** Such a drill outlives the chain, and reopening it counted as accepting what it had undone. No note can tell it from a real restore, since both run the same commands.

**Fix.** The plan no longer tries to tell. The last generation takes an earlier one's place by itself only if it began with all that a restore of the earlier one would bring back, as one from the archive does. Otherwise the commands need `--history`.

**What was considered.** Trusting a generation once it has run for a day would only move the bug to a drill that is left running. Comparing times alone, with the 20 s that an unreviewed recovery is allowed, misses a backup that is a few seconds old.

**A first version** looked only at the last generation's start. A model that tried to break it had the drill restore a backup of its own, and the drill was restored again. Each earlier history is now compared with the restore that went past it.

**Test.** `a_drill_that_begins_after_the_chain_has_stopped_does_not_take_its_place`. It now expects the refusal, and then the payment.

**Cost.** After a real restore of a backup, every later restore from the archive needs `--history` too, until the undone history is removed. `status` says so, and does not fail. A plan may read an earlier generation's snapshot and entries as well.
