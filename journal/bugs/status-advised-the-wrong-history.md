# `status` advised restoring the old folders' history

- **Topic:** Restores and recoveries

**Found by** a model that tried to break [the fix for old folders that run again](old-folders-took-the-chains-place.md).

**How it showed.** A chain had once been restored from a backup, and later from the archive. That one died, and the older folders ran again. `status` said to restore their history, and never named the later one. Following it left 0 of 10 allocations.

**Cause.** The note about an earlier history holds for good after any restore of a backup, and came before the warning about a later one.

**Fix.** The warning comes first. It names both histories.

**Test.** `a_past_restore_of_a_backup_does_not_hide_a_later_history`, which failed before.

**Cost.** None.

**Left.** `replica recover --config` on such a folder compares it only with its own generation in the archive, and so does not mention the later one.
