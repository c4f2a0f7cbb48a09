# A backup alone gave back no receipts of its window

- **Topic:** Restores and recoveries

**Found by** a model that tested restores on real processes.

**How it showed.** With the archive and every disk lost, a backup restored a chain that moved. But a withdrawal that was final 2 s before the backup got "does not have block 1 yet" for good.

**Cause.** [A backup's state](a-backup-without-the-state.md) is of its last block. The log's copy had the window's records, but no earlier state to derive their blocks from.

**Fix.** Such a backup has a fourth file, with the results of the window's blocks. The command fetches them from rpc nodes, and checks each against Harrowgate's commit as a new rpc node does.
The log's restored replica serves the file through the call that rpc nodes use among themselves, and they check it again.

The first attempt copied nothing, because only rpc nodes were allowed that call. One of release 0.4.0 still refuses it, and the command then warns. Copying an older state was rejected, since nobody keeps the state at the window's start.

**What it does not mend.** With the archive lost, the blocks before the window are gone. A node then cannot tell that a hash or an ID is unknown, and says so where it would have said `null`.
`null` would be false for a payment in a lost block, so only a backup that holds the keys of the whole history could mend that. `after_a_restore_from_a_backup_alone_a_node_says_that_a_hash_is_unknown` is expected to fail.

**Test.** `a_backup_alone_gives_back_the_receipts_of_its_window`.

**Cost.** A backup holds the window's transactions a second time, with their receipts, and the command recovers each signature.
