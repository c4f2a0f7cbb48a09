# A step in the ledger's memory

- **Topic:** Replication
- **Summary:** Scans fill the tables' block cache for good, so the cache has 64 MiB.

**Found by** [a run of seventy minutes](bugs/memory-at-a-steady-load.md#seventy-minutes), in which a ledger replica grew by 130 MiB when the archive came back after an outage, and stayed there. Nobody knew whether each outage would add as much.

**Method.** A replica now reports its cache and its write buffers, as `kestrel_raft_tables_cached_bytes` and `kestrel_raft_tables_buffered_bytes`. One replica then took 8,000 edits a second for 14 minutes, with `--retain 30s`.
The archive was away three times, for 150 s each. This is one run of a release build on a busy machine, in MiB.

| | Before | End of the first outage | A minute after it | After the second | After the third |
| --- | --- | --- | --- | --- | --- |
| The cache | 8 | 8 | 156 | 255 | 255 |
| The write buffers | 8 | 26 | 7 | 7 | 12 |
| Anonymous memory | 385 | 299 | 594 | 809 | 800 to 900 |

**Cause.** It is the cache of the tables' blocks, and so it is bounded. Lookups hardly use that cache: it held under 1 MiB after the first million edits, since a filter answers for nearly every new ID.
But an outage puts off two scans. The leader archives a new snapshot, here of 220 to 390 MB, and every replica sweeps the command IDs that it could not forget meanwhile. Both read through the cache, which evicts nothing until it is full.
The store has no way to read past it. Memory rose by nearly twice what the cache counted. That is probably the allocator's rounding of blocks just over 4 KiB, and pages that a few cached blocks keep alive, but we did not profile it.

The third outage found the cache full. It raised memory to 998 MiB for the 30 s in which a node keeps what it has freed. The range after that overlaps the second's, so a small further rise is not ruled out.

**Fix.** The cache has 64 MiB, not 256. In a second run it was full after the second outage, and the replica had 616 MiB after the third. That run was starved of CPU for its first ten minutes, so its earlier figures cannot be compared.

**Cost.** At about ten bits an ID, the filters of 50 million IDs fill the cache, where it took 200 million. Beyond that, a lookup reads a block from the kernel's cache. That is argued and not measured. A chain with 2,400 legs a second passes either size within a day.
