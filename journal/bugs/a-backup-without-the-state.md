# A backup restored a chain that could never move

- **Topic:** Restores and recoveries

**Found by** a model that tried the project's own admitted limits on real processes.

**How it showed.** A chain older than its window lost its archive and its replicas' disks. `backup`, `restore` and `bootstrap` had all exited with 0, but no block was made, and no balance could be read.

**Cause.** A backup had the ledger and the log's window. The wallets' state was only in the archive and on followers, and `restore` looked at neither. [The followers then deleted theirs](followers-deleted-the-last-copy.md).

**Fix.** Once the log has dropped a record, a backup has a third file with the state of a committed block in its window. The log's restored replica serves that to followers until the archive has a newer one.
For a backup with no state, `restore` reads the archive's newest state of that chain, and looks for every later segment. It refuses with the cause if one is gone.

The archive's uploader compares two followers' bytes, which takes no memory. A backup cannot do that, since it needs a block that is yet to commit, and a chain that stands still must be backed up too. So the command loads the state and checks its root.

**Cost.** A backup is larger by about 47 bytes for each account or slot, and the command needs memory for the state. It fails if no follower or archived state can be reached, unless it is given `--without-state`.

**What it does not mend.** History from before the window is only in the archive. A participant that was being stood in for may not start from the backup's state, so with the archive lost it has to be removed and added again.

**Tests.** The three tests named `a_backup_…` in `losing_every_disk::last_copies`. Each failed before the fix.
