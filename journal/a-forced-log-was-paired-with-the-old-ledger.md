# A forced log was paired with blocks of the records that it had lost

**Found by** a model that tested the operator's procedures from outside.

**How it showed.** After a forced recovery of the log had lost committed records, the documented restore succeeded. Harrowgate had paid 10 of 10 withdrawals, and no node could derive their blocks.

**Cause.** The restore preferred the log that was forced last, and compared it with the ledger by position. Cuts had taken it past the ledger's head again. A backup had the same check.

**Fix.** The manifests' hash of the log is computed from the records for the ledger's last nine blocks. A restore from the archive takes the log that fits most blocks, which here is the one from
before the recovery. `backup` and `restore` refuse a pair of files that does not fit.

**Test.** `a_log_that_was_forced_is_not_paired_with_blocks_of_the_records_that_it_lost`.

**Cost.** Both commands unpack nine blocks' records. Transactions that only the forced log accepted are lost.
