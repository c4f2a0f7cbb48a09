# What a Raft entry costs

- **Topic:** Replication
- **Summary:** What a Raft entry costs, and how that cost and the tail of an answer were cut.

**Problem.** On a quiet machine at the reference load, the ten replicas used half a core each, and accepts and edits had a
p99 of 70 to 100 ms against a target of 25.

All runs here are release builds on a shared 32-core VM with one disk, once each. The small workload is 1,500 tx/s and
3,000 edits/s for 25 s, with five replicas a group, 3 confirmers and 40,000 wallets and allocations.

## The cost is in waking up

The profile is flat: no function of ours has 1%. CPU follows context switches, at 70 to 150 µs each, and a follower made 20 for each
entry. My guess is that a core in this VM wakes cold. So an entry is dear whatever is in it, and only fewer entries and
fewer hand-offs help.

**A saturated machine hides this.** At a load average over 150, old and new code both made 55 to 120 entries a second, and
used the same CPU. The first A/B run showed nothing for that reason.

| Change | Why |
| --- | --- |
| Transactions and edits share an entry for 3 ms | Cuts, notes, holds, commits and reads are on the path to finality, and keep 1 ms. |
| A routine entry's commit travels with the next entry | openraft otherwise sends an empty append after each commit, which is half of all messages. |
| Raft and the connections between replicas have one thread | Its tasks stop waking each other's threads, and no client's request delays a heartbeat. |

They were measured together, with the inline rows below, in consecutive runs at raised priority while little else ran:

| | Before | After |
| --- | --- | --- |
| Entries a second: log, ledger | 428, 434 | 273, 335 |
| Context switches a second on a follower: log, ledger | 8,500, 8,600 | 4,900, 6,000 |
| CPU-seconds: log, ledger | 88, 129 | 67, 109 |
| Accepted, p50 and p99 | 6.1, 43 ms | 6.7, 19 ms |
| Edit answered, p50 and p99 | 7.8, 52 ms | 8.1, 19 ms |

The CPU is a fifth less, not the half that I expected. The tails are from one pair of runs, and other work moves them by more
than this. What is left, by thread: Raft 38%, clients 32%, applying 14%, syncing 13%.

On a quiet machine, the reference workload with 3 confirmers then gave a p99 of 16 ms for accepts and 21 ms for edits, and 10 and 13 ms with the
data in memory. The log's CPU fell from 50 to 30 s and the ledger's from 73 to 54 s, with other changes in between.

**Argued only**, since the machine was too busy to show a difference:

- Replicas write the same bytes, so they flushed, compacted, checkpointed and began new log files at the same entry. A quorum
  hides one slow disk, but not five. Each now draws its own sizes and intervals.
- A submission is examined without a barrier first, which saves each commit a Raft round. Only a rejection is examined again after one.

## Rows and memory

One log replica at 100,000 tx/s (`examples/load.rs`, dev profile) passed 2.4 GB at 8 million hashes. There were three causes:

- Each append had a thread of its own for screening, each with a heap and a view of old rows: 580 threads under overload. Now four run at once.
- With fjall's `bytes` feature, each key and value was one or two allocations that its limits do not count, and `memcmp` through those pointers
  was 24% of the profile. Its own slices keep 20 bytes inline, which is a whole key of the index.
- fjall's first worker only flushes, and puts a compaction back on the queue in a busy loop until another worker is free. With two
  workers that is a core for as long as a compaction lasts. There are now four, and it can still happen when all are busy.

After: 100,000 a second to 20 million, with 780 to 850 MB from 8 million on. That run had a quieter machine than the first, and never fell behind for long.

A ledger replica had 350 to 400 MB at 3,000 edits/s with 40,000 allocations, and 620 to 790 MB at 12,000 with 200,000. Beyond the open
allocations and holds, that is 256 MiB of cache, 32 MiB of Raft log, and a write buffer of up to 40 MiB for each of about six busy tables,
with the one before it until the next flush. Those bounds are read from the code. In 210 s at 12,000 edits/s, three replicas stayed between 580 and
800 MB from the first minute on.

## Lost replies

The door kept four appends in flight, and new sends waited for them. Now up to 128 more overtake them, 4 ms apart at first and 50 ms at
most, and a call probes other replicas less often as it ages. With every reply of the log lost for 10 s at 500 tx/s, the worst p99 went
from 5.0 s over the floor to 0.8 s (side by side, at a load average over 100; 0.6 s of that was the generator). A starved run of the new
code gave 3.4 s. The ledger's writes overtake too, up to six, which should help when the leader is at another site (not measured).

## Not tried

- **A preallocated Raft log.** `raft-log` appends, so each sync also writes the inode. With 12,000 edits/s and all replicas on one disk,
  2.5% of syncs took over 10 ms and 0.6% over 25 ms.
- **Open allocations as a log of changes**, with a rolling sweep. They are read only at start, yet are nearly half of the ledger's rows.
- **Dropping the store's journal**, which the Raft log already covers.
