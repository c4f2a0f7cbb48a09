# One replication layer: tables, checkpoints and timing

- **Topic:** Replication
- **Summary:** Both groups share one replication layer, with their state in checkpointed tables.
- **Overturned by:** Copies: [copying-a-replica](copying-a-replica.md). Elections: [slow-leaders](slow-leaders.md)

The log needs tens of gigabytes of history and 20 MB/s. The ledger needs live state in memory and quick edits. Both need
snapshots, restarts and backups, which should be written once.

## Where a machine's state lives

| Option | Verdict |
| --- | --- |
| State in memory, snapshots by serialising it | Argued: history does not fit, and each role writes its own snapshot code. |
| One store batch for each applied entry | Argued: a store stall becomes a stall of every reply, and a record edited 1,000 times is written 1,000 times. |
| **Writes gather in a persistent map; another thread syncs them four times a second** | Chosen. |

The map clones in constant time, so a long read takes a view and never blocks applying. Every checkpoint is synced, so every
checkpoint is a snapshot: building one costs nothing, a follower's copy and a backup were the same stream ([no longer](copying-a-replica.md)), and compaction needs
no coordination. The first plan synced only before compacting. That left open whether fjall could flush one table ahead of
its unsynced journal, and four syncs a second were cheaper than finding out.

**fjall's journal drops everything after a record that it cannot parse, silently** (read from its source). Tables flushed
before the damage would then be ahead of the applied index, and replay would give wrong answers. So the Raft log notes each
synced checkpoint, and a start that finds an earlier one refuses. `raft-log` can do the same on a damaged length, but a
short log is just an old disk.

A damaged replica stops and does not wipe itself. If a bug damaged all five, wiping would finish the job.

## Latency

Measured with `measure::latency`: five processes, open-loop load on the leader, the dev profile, and a shared 32-core VM at a
load average of 40 to 70. One run each, so noisy.

| Load | One shared disk, p50 and p99 | In memory (tmpfs) |
| --- | --- | --- |
| 100/s of 200 bytes | 3.3 ms, 5.5 ms | 3.2 ms, 8.7 ms |
| 3,000/s of 200 bytes | 4.3 ms, 22 ms | 4.3 ms, 15 ms |
| 20 MB/s | 21 ms, 172 ms | 4.4 ms, 12 ms |
| 50 MB/s | 90 ms, 607 ms | 4.3 ms, 12 ms |

So at high rates the disk is the limit. Each byte is written at least three times on each replica (Raft log, the store's
journal, a table file), and here five replicas shared one disk with several compilers. If it matters on separate disks, the
next step is to drop the store's journal, since the Raft log already covers it.

Batches start 1 ms apart. Without that, each of 3,000 edits a second would cost five syncs and sixteen messages (argued). An
entry is still dear: at the reference rate each log replica used 0.35 of a core (release build), and about half of that was the
kernel, mostly waking threads. I tried 3 ms at 3,000/s, three alternating runs each, at a load average near 200. CPU showed no
difference that the noise let through (20 to 28 s against 19 to 36 s), and p50 fell (8 to 16 ms against 7 to 11 ms). On a machine
that is not saturated it must add a millisecond or two, so it stayed at 1 ms until it was
[measured on a quieter one](cost-of-an-entry.md).

## Losing the leader

openraft's follower stays loyal for the longest election timeout and then waits one more, so 150 to 250 ms means 400 to 500 ms
of silence. The longest wait of a write through a follower, five times each at 1,000/s (`measure::losing_the_leader`, tmpfs):
472 to 524 ms for a kill, 449 to 502 ms for a pause, 459 to 505 ms for a cut. No returning leader deposed its successor in 30 returns.

An earlier run, on disk, had one kill cost 1 s. Looking for why, I found that a pre-vote request sent late could reset the count of the
election that followed it, and now count them apart. I did not prove that this was the cause.

On the whole chain (1,500 tx/s, 3,000 edits/s, five replicas a group, 2 s proofs, 2 confirmers, dev profile, load average near 200),
both leaders were killed, paused, cut off, emptied and given old disks in one 75 s run. Each group held exactly one election for each
fault. The longest wait to be accepted was 736 ms and for an edit 1.49 s, and no promise was broken.

A killed leader could be noticed sooner, by its closed connections. A lost machine closes none, so the worst case would not move.

## Smaller things that went wrong

- `initialize` starts an election without a pre-vote, so an emptied replica could depose a young leader. Each member writes the
  first entry itself, under an ID made from the member list.
- Compaction first paused whenever a copy was *offered*. A frozen follower is offered one for ever. It now pauses only while one moves.
- A fault test on two busy cores caught a survivor that had not yet checkpointed taking its group for a new one, and resuming beside two
  empty disks unasked. The first checkpoint is now synced before a replica can rejoin.
- Stamping with "the last applied time plus the time since" would freeze the clock under load, since each entry loses its commit latency.
  The clock keeps its own anchor.

## Forced recovery

etcd restarts as a group of one and grows again. That takes writes with no redundancy, and a lost member that returns has
applied other entries at the same indexes. Here the survivor keeps the full membership and jumps its term and index far ahead, with
no log behind it. Only it can be elected, and everyone else must replace their tables with its own. Restoring a backup is the same
step on imported tables.
