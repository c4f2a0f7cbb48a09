# Copying a replica: files, not rows

- **Topic:** Replication
- **Summary:** A replica that is far behind copies files, not rows.

## How we knew

Half an hour of random faults (seed 2) halted Harrowgate. The schedule gives a wiped replica 10 s. One that was wiped at 1,358 s had
1.2 GB to fetch, and then another fault deposed the leader, which began the copy again. By 1,420 s three disks were empty and one was old.

The copy read every row on the leader, merged and decompressed, and sent it down the connection that carries Raft. The receiver
sorted nothing, but compressed and indexed each row again, on one thread. So it was bound by CPU at both ends, on the busiest replica,
and it belonged to one leader's one call.

## Options

| Option | Verdict |
| --- | --- |
| Rows, from a follower, in a task that outlives the call | Argued: it survives elections, but is still a core's work for each 100 MB/s or so, and any restart begins again. |
| Rows in key ranges, several at once, from several members | Argued: members are at different checkpoints, so ranges do not add up to one state. Replaying the log over them needs commands that are harmless twice, and ours are not. |
| A copy of the folder as a crash would leave it | Argued: the receiver replays up to 200 MB of journal, which took 3 to 5 s at a restart (measured). A damaged journal would be copied too. |
| **Flush, then send the table files** | Chosen. They never change, and each already has a checksum from when it was written. |
| Vote first, and fetch the history afterwards | Argued, below. |

A file is named by its checksum, and gathers in a folder that belongs to no attempt. That one idea gives resuming after an election,
after either end restarts, and from an old disk. No state of the copy is stored, so none can be wrong.

What it does not give is resuming from *another* source. Each replica flushes and compacts at moments of its own, on purpose, so their
files differ. A source that has gone quiet is therefore waited for, for half as long as it had been sending.

The receiver makes a new store and swaps the tables' folders in. Copying fjall's own catalogue would also copy the source's memtable sizes,
which are drawn at random so that replicas do not flush together.

The price is that `disk/src/image.rs` knows the layout of a table's folder, and calls two functions that fjall hides from its
documentation. The version is pinned, and the tests copy and reopen real stores.

## Measured

`measure::from_an_empty_disk_to_voting`: three replicas, rows of 200 random bytes, release builds, loopback, and a shared 32-core machine at a load
average of 100 to 150. The two versions ran one after the other, not alternately.

| Tables | Rows from the leader | Files from a follower |
| --- | --- | --- |
| 1 GB, all on one disk | 8.0, 8.8, 11.2 s | 2.6, 2.5, 1.8 s |
| 10 GB, sources in memory | 147, 107 s, received into memory | 16.3, 14.4, 15.8 s, received onto the disk |
| Longest write during a 10 GB copy | 269, 163 ms | 52, 22, 29 ms |

That is 650 MB/s, where `dd` gave 1.4 GB/s. I did not find out what takes the rest. At 1 GB, with one disk for all, the longest write was no better: 88 to 181 ms
before, and 124 to 155 ms after.

Seed 2 then passed, unchanged and with 40 confirmers. From start to ready in that run:

| | Starts | Median | Longest | Over 10 s |
| --- | --- | --- | --- | --- |
| A ledger that copied 0.3 to 1.5 GB | 18 | 6.1 s | 13.8 s | 3, of which 2 lost their source midway |
| Any other ledger | 33 | 4.4 s | 25.8 s | 2 |
| A log that copied | 14 | 1.6 s | 3.1 s | 0 |
| An rpc node | 28 | 5.2 s | 33.4 s | 6 |

For its first three minutes that run had a sixth of the machine, and I then raised its priority. Its worst window is from then: a killed ledger took 26 s to
replay its journal, two more were wiped meanwhile, and Harrowgate had no quorum for some 10 s.

Seed 4 passed too, on a later commit and a quieter machine. Late in it, a wiped ledger with 1.1 to 1.6 GB to copy was ready in 1.7 to 3.5 s.

## A replica that wins an election too early

Seed 4 showed another cost. A ledger that was wiped early caught up from the log, which it stores much faster than it applies. Its log was whole, so it won
the next election, and then served nobody for 11 s while it applied the rest. A replica with more than 128 committed entries to apply now does not stand. It still votes,
and it needs no leader to finish them, so some replica always comes to stand.

That replica took 29 s over 80 s of log on a starved host, far longer than any copy of that size. So the log that is kept went from a quarter of the tables to a
sixteenth, which makes a long absence end in a copy. The ratio is argued from those two speeds, not tuned. Both changes came after the half-hour runs.

## Why sends were `busy`

Earlier runs turned away 1 to 2%, nearly all in a few bursts. Set beside the schedule, nearly every burst follows a fault on an rpc node. The one that I traced, at 546 s
of seed 2: a wiped rpc node replayed the whole log before it was ready, the schedule took the other one, and the sends that had piled up arrived at once and were shed.
A 24 s pause of one rpc node on a small cluster caused none, so my first guess, that waking from a pause does it, was wrong or incomplete.
Once a wiped rpc node took a snapshot sooner, among other changes, seed 4 had 345 `busy`, nearly all while the host was starved.

Nine `allocation_insufficient` refusals in one earlier run have no explanation. That run kept no history, and they did not recur.

## Wrong guesses

- I expected a follower to be a free source. Everything from its own group is served on the one thread that also carries its acknowledgements,
  and with two replicas down it is in every quorum. So a copy's connections name themselves in the TLS handshake and stay off that thread.
- The first version handed each 256 KiB to the blocking pool at both ends. On a host with a load average over 200 it moved 150 MB/s,
  against 550 MB/s when the host was quieter. I put that down to four waits for a core in each piece, and gave each file a thread.
- It first left a source that became the leader, and threw away what had arrived. A test caught it.
- It first waited for the source's next checkpoint. Checkpoints follow entries, and after a forced recovery no entry commits until the copy is done.

## Voting before the history has arrived

Raft needs only a voter's log, so a replica could take a position from the leader, acknowledge entries after it, and fetch the tables meanwhile.
That is safe for order, and it would make the time to a vote independent of size. It was not built. Such a replica counts as healthy while holding none of the
history, so a group could look whole with one copy left. It could also be the only one with the newest entry, and so have to lead without being able to
apply. At 80 GB a day it is the next step, with a third standing between recovering and rejoined.

## Can a group that has lost too many disks come back by itself?

If its leader never stopped, it does: the others copy from it, and 4 of 5 acknowledgements commit. There is a test for that.

Otherwise no. Letting the emptied ones copy from a survivor would make them look full, and they would then elect. But take two histories: in one, the three
lost replicas acknowledged a write that the survivors never saw, and in the other there was no such write. The survivors' disks are the same in both, and copying
adds no knowledge. Resuming is right in one and takes back a final block in the other. So it stays the operator's decision, and the rule and its model are unchanged.

The running leader has the same blind spot, if the others elected a new one without it and then all lost their disks. Halting there too would turn the
common, lossless case into a forced recovery from the same survivor, so it is documented instead.
