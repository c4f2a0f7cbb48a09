# A replica's memory grew at a steady load

- **Topic:** Admission and load

**Found by** [long runs of the load generator](memory-at-a-steady-load.md).

**How it showed.** Ledger replicas grew for all of 25 minutes, and the leader by 56 MiB a minute while the archive was away.

| Cause | Evidence | Bound now |
| --- | --- | --- |
| The allocator kept freed memory for ten minutes | With a delay of 0.2 s, the old binary's ledger replicas took about half as much, at the same rate of edits | 30 s |
| A write buffer kept every version of a row until it had 24 to 40 MiB | A heap profile had 33 MiB of the ledger's few root rows | 2 MiB, or a quarter of the table on disk, and never more than before |
| The leader prepared up to three segments twice a second, and 8 MiB of entries every 2 s, for an archive that was away | The code. The profile showed no leak there. | After a failure it first stores one byte |
| The cache of the tables' blocks, and the buffers of the three unordered tables | The code and the profile | Unchanged: 256 MiB, and 40 MiB each with its index |

**A wrong guess** was that the leader began a snapshot again and again. It stores entries first, and gives up there.

**After.** One run of a release build played 1,500 transactions and 3,000 edits a second for 21 minutes, with the archive away from 330 s to 930 s. The fixes were not measured apart. The figures are anonymous memory, in MiB.

| Second | 302 | 545 | 727 | 909 | 969 | 1,091 | 1,212 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Ledger's leader | 644 | 440 | 442 | 413 | 890 | 847 | 880 |
| Largest other ledger replica | 305 | 302 | 328 | 312 | 431 | 429 | 434 |
| Largest log replica | 216 | 197 | 200 | 183 | 260 | 285 | 300 |

Nothing grew while the archive was away. Within 20 s of its return each ledger replica rose by a step, and was level for the four minutes that were left. That step was not profiled. The sweep of ten minutes' command IDs and
the leader's new snapshot both read through the cache, which would explain part of it. The log's leader was still rising by about 10 MiB a minute at the end. [Later profiles](memory-at-a-steady-load.md#the-creep) explain both.

**Test.** `memory_stays_flat_while_the_rows_do`. It now compares the buffer's peaks, since one that is flushed fills and empties. The other two fixes have only that run.

**Cost.** Small tables are flushed more often. The ledger took 924 µs of CPU for each final transaction, against 1,014 in the earlier run. The fixes were not timed at a high rate, where fresh memory costs more.
