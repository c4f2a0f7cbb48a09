# Rows with random keys

- **Topic:** Replication
- **Summary:** Rows with random keys gather in a buffer before they are sorted into a table.
- **Overturned by:** For the log: [log-without-an-index](log-without-an-index.md)

**Problem.** Of 645 µs of CPU a transaction at 50,000 a second, the five ledger replicas spent 79 and the five log replicas 68. A
ledger's restart went from 3.4 to 7.9 s over a long history. The aim was to halve both costs. **The log's fell by two fifths and the ledger's by a quarter.**

Every run here was made once, on a 32-core VM with a load average of 70 to 370 from other work.

## Where it went

`perf` on a cluster at 20,000 tx/s, 4,000 legs/s and 12,000 edits/s put about a third of each group in keeping rows in order: our
ordered layer, then fjall's journal, its skip list, and flushing that. The rows are hashes, command results, allocations and settlements.
Their keys are random, so each step misses the cache, and nothing reads them in order. A restart paid for the skip list again, from the journal.

| Option | Verdict |
| --- | --- |
| An index of our own, as buckets in large rows | Argued: a second LSM tree on top of the first, writing three times the bytes. |
| Open allocations as a log of changes with a sweep | Argued: helps one table of five, and changes the ledger's format. |
| No journal: checkpoint rarely, by ingesting each table | Argued: ingestion is atomic for one table only, and replay cannot undo a table that is ahead. |
| One buffer for all such tables | Argued: the slow tables would be filed in small pieces, each merged with a whole level. |
| **A hashed buffer for each table, checkpointed as pages and filed sorted** | Kept: `store/staged.rs`. A machine only lists the tables. |

| One log replica and its client, 100,000 tx/s | Before | After |
| --- | --- | --- |
| CPU for 2 million transactions, side by side: user, system | 26.3, 7.7 s | 11.0, 8.8 s |
| Restart after a kill at 3.2 million | 3.0 s | 0.6 s |

## Then the entries

With the rows cheap, two thirds of the log's profile was on the threads that carry an entry, whatever is in it. Routine entries now
spread from 3 to 9 ms apart as the load rises, and a follower hears of their commits every 15 ms, so it applies several at a wake-up. These two were not measured
apart from the rows. On the cluster above for 30 s, at raised priority and with the data in memory, set-up included:

| | 0.1.0 | After |
| --- | --- | --- |
| CPU-seconds: log, ledger | 74, 146 | 45, 110 |
| Accepted, p50 and p99 | 13.9, 67 ms | 13.6, 33 ms |
| Edit answered, p50 and p99 | 15.2, 68 ms | 17.1, 46 ms |

At the reference load nearly all the cost is in entries and single HTTP requests, and little changed.

**A preallocated Raft log gains nothing here.** Ten processes side by side, each syncing 1,200 bytes every 3 ms: appending took 0.73 ms at p50, 9.1 ms at
p99 and 233 µs of CPU, and overwriting took 0.65 ms, 8.9 ms and 228 µs. This ext4 has no journal. On one that has, it may matter.

## A long history

A ledger replica, one of three with their data in memory, was killed under 40,000 edits/s and 1,800 legs/s, and timed until it was ready again:

| Edits so far, about | Tables | Open allocations | Memory before the kill | Restart | Memory after it |
| --- | --- | --- | --- | --- | --- |
| 1 million | 0.4 GB | 188,000 | 928 MiB | 0.9 s | 447 MiB |
| 4 million | 1.3 GB | 203,000 | 1,306 MiB | 1.1 s | 531 MiB |
| 7 million | 1.7 GB | 225,000 | 1,342 MiB | 1.3 s | 503 MiB |
| 9 million | 2.2 GB | 258,000 | 1,392 MiB | 2.9 s | 509 MiB |

At the last restart the group had 84,000 edits waiting, and my guess is that the time went in catching up with those. It was not repeated.

One log replica and its client were offered 100,000 transactions of 110 bytes a second, on a disk that a soak was using too (`examples/load.rs`):

| Hashes, millions | 5.5 | 11 | 16.5 | 22 | 27.5 | 33 | 38.5 | 44 | 49.5 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Thousands taken a second | 100 | 100 | 56 | 42 | 100 | 100 | 81 | 63 | 87 |
| Accepted, p99, s | 0.9 | 0.3 | 44 | 77 | 0.1 | 2.0 | 13 | 33 | 9 |
| CPU, µs a transaction | 14 | 19 | 19 | 23 | 28 | 24 | 26 | 25 | 25 |
| Memory, MiB | 955 | 1,033 | 1,422 | 1,382 | 1,208 | 1,297 | 1,388 | 1,407 | 1,465 |
| Load average | 114 | 88 | 278 | 366 | 198 | 131 | 160 | 178 | 169 |

Killed at the end, it was ready again in 0.66 s. So restarts are level, and CPU and memory level off. **The rate was not held, and level latency is not shown.** The
process had no priority and needed 2.5 cores, so starvation is the likely cause, but that is a guess. The gain above is for a short history: at 30 million hashes compaction was back
to a third of the profile, and 67 GB were written in all to keep 10.

## A large commit

A commit no longer reads the holds of later blocks, and rows are encoded without growing. `examples/commit.rs` (8,000 legs) went from 11.2 to 9.2 ms at
least and from 19.5 to 12.2 ms in the median, at different moments of a busy machine, so the medians say little. **Edits still wait that long**, and presumably twice as long
for 16,000 legs. Settling a block's legs in slices would end that, but an edit between two slices would see half a block.

## What is left

- The leader's search for new hashes is now the log's largest cost. At 17 million hashes the threads that do it, with the example's client, had 70% of the profile. It probes a
  filter in each file, through the cache.
- All five ledger replicas look up each command ID on disk. Screening it on one, as the log does for hashes, needs a new command.
- A record is written four times: Raft log, journal, flush and one compaction. The marks that show lost writes make each flushed file overlap the last.
  [Bytes written](bytes-written.md) takes that up.
- Touching new memory was 18% of the log's profile in its first 30 s. Without huge pages a replica had 705 MB in place of 998, for the same CPU.
