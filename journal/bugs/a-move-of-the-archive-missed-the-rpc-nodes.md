# A move of the archive that misses every rpc node goes unseen

- **Topic:** Restores and recoveries

[A command that moves the archive](../moving-the-archive.md) has since fixed this.

**Found by** a model that tried to break [the comparison of the replicas' archives](a-move-of-the-archive-missed-a-host.md).

**How it showed.** The host with the rpc nodes was not restarted during a move, and `status` passed. Once the old place was given up, 99 of 201 transactions got -32002. Deriving the history again mended that. Missing one rpc node of two did no harm.

**Cause.** Only the replicas compare their archives. An rpc node's keys may be limited to its history, so it cannot look for their objects. They would have to look for its catalog.

**Test.** `status_fails_while_a_move_of_the_archive_has_missed_the_rpc_nodes` was expected to fail, and now passes.
