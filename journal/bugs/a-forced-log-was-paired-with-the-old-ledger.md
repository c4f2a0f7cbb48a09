# A forced log was paired with blocks of the records that it had lost

- **Topic:** Restores and recoveries

**Found by** a model that tested the operator's procedures from outside.

**How it showed.** After a forced recovery of the log had lost committed records, the documented restore succeeded. Harrowgate had paid 10 of 10 withdrawals, and no node could derive their blocks.

**Cause.** The restore preferred the log that was forced last, and compared it with the ledger by position. Cuts had taken it past the ledger's head again. A backup had the same check.

**Fix.** The manifests' hash of the log is computed from the records for the ledger's last nine blocks. A restore from the archive takes the log that fits most blocks, which here is the one from
before the recovery. `backup` and `restore` refuse a pair of files that does not fit.

**Test.** `a_log_that_was_forced_is_not_paired_with_blocks_of_the_records_that_it_lost`.

**Cost.** Both commands unpack nine blocks' records. Transactions that only the forced log accepted are lost.

## That loss was only a note

**Found by** the model that wrote the fix above.

**How it showed.** The restore left out the forced log, printed a note and exited with 0. `replica recover` had not said that the archive held the records which it was about to give up.

**Cause.** The plan counted as a loss only what a missing or damaged object cost. It also knew of the forced log only if Harrowgate had heard from it.

**Fix.** Any log of the same generation that went on after the chosen one is a loss, and needs `--accept-loss`. Each of the log's pieces now names a committed Raft entry, as the ledger's do. Both forms of `replica recover` compare the archive's last with the survivor's.

**Tests.** The one above, which now expects the warning and the refusal, and `a_recovery_says_so_if_the_archive_reaches_further_than_the_survivor`.

**Cost.** The flag is needed even if the forced log accepted no transaction. A dry run of `replica recover` waits up to 10 s for the archive. It compares entries' numbers, so it may say nothing to a survivor that missed an earlier recovery.
