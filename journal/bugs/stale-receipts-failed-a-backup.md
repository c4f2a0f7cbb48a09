# A backup that was killed while it copied receipts failed the next

- **Topic:** Restores and recoveries

**Found by** a model that tested [the new file of receipts](a-backup-without-its-receipts.md) on real processes.

**How it showed.** The next backup into that folder exited with "receipts.backup.partial: it is damaged or cut short".

**Cause.** The command checks the groups' files before it copies the receipts, and that check read the old draft.

**Fix.** It removes that draft first, as it does the state's.

**Test.** `a_backup_alone_gives_back_the_receipts_of_its_window` starts with such a draft.
