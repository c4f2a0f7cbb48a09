# The `restored` update had the backup's time

- **Topic:** Restores and recoveries

**Found by** a model that tested the banks' records from outside.

**How it showed.** A restore was dated at its backup. The record of acts had been mended, and the updates had not.

**The cause.** A restore is applied before any command has brought the present time.

**The fix.** The API shows no update with a time before that of the restore which it follows, and takes that time from the record of acts. Changing the stored update was considered, but its chunk may have been sealed into history by then.

**The tests.** `the_update_about_a_restore_has_the_restores_time_and_not_the_backups`.

**The cost.** A read of updates reads one more row for each restore. A restore to a version before 5 keeps the backup's time, as its act does.
