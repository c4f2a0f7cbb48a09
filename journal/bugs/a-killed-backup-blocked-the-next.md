# A backup that was killed between its renames blocked the next

- **Topic:** Restores and recoveries

**Found by** a model that read the code.

**How it showed.** `ledger.backup` was left beside `log.backup.partial`. Nothing could restore that, and the next attempt refused to overwrite it.

**Cause.** The two files get their names one after the other.

**Fix.** `backup` takes exactly that pair for an unfinished attempt, and replaces it. It costs nothing.

**Test.** `a_backup_that_was_killed_between_its_renames_can_be_taken_again`.
