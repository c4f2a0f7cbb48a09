# A restore expired a payment that first became final after a forced log

- **Topic:** Restores and recoveries

**Found by** the author of [the fix that caused it](a-backup-brought-back-what-a-forced-log-had-lost.md), as its cost.

**How it showed.** A backup had an open payment. The log was forced and lost nothing, and the payment became final. When the backup was restored, it expired.

**Cause.** Its block rested on another history of the log, and nothing said how much of the backup's history that one had kept.

**Fix.** A forced start already writes a row that the other replicas copy, so it needs no new command, as we had thought. The row now has the log's end at that moment. Followers hear of it when they check the log, and the record of the first block on that history keeps it.
The grant follows those forks back to the history that the log says it was restored from, and spares up to the least of their ends. A fork with two accounts, or none, spares nothing.

**Cost.** One more hash in one record for each recovery of the log.

**Tests.** `a_payment_that_first_became_final_after_a_forced_log_runs_again_from_an_earlier_backup`, and `blocks_on_another_log_spare_the_records_that_it_had_kept_of_this_one`.
