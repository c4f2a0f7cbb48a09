# A restore's plan took rejected commits for blocks

- **Topic:** Restores and recoveries

**Found by** a model that read the restore's code. It was not shown on real processes, since a commit must be overtaken between a replica's check and the Raft log.

**How it would show.** A commit that is rejected just after a forced recovery of the log is over lost records. The plan would look for those, and so prefer the old log, and stop the ledger there.

**Cause.** The plan reads the entries without applying them, and counted each one that asks for a commit.

**Fix.** A replica admits only a child of its head, so each such entry proves which parent committed. Repeats and overtaken blocks are left out, and so is a block that ends before a recovery of the log
that the entries have noted. A last block that is in doubt still counts, so the ledger never gets ahead of the log.

**Tests.** The two of `backup::commits` in `kestrel-ledger`.

**Cost.** None.
