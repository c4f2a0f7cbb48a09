# Writing each record once

- **Topic:** The log and its followers
- **Summary:** Segments point into the Raft log's files, and large appends travel on several connections.

## The roofline

At 400,000 transactions a second of about 170 bytes, the log takes in 68 MB/s. With five replicas on 8-core machines:

| Resource | Needed | A test machine gives | |
| --- | --- | --- | --- |
| Each replica's disk | 68 MB/s written once, 136 written twice | 138 and 307 MB/s in two runs of writing 1 GiB; up to 900 in short bursts | Twice is at the limit. |
| One connection to a follower | 68 MB/s | 32 to 215 MB/s, from earlier measurements | One is not enough. |
| The leader's link | 272 MB/s to followers, and 68 to the archive | 370 to 570 MB/s, from the same | It fits, and it is the next limit. |
| The leader's CPU | Per byte: decrypt, four times encrypt, hash, and about a dozen copies. At 1 GB/s for all that, 0.2 µs a record each way. | 20 µs a record | Ample, unless it is all on one thread, which has 2.5 µs. |

So the limits are the disk and the single connection. On one machine, where five replicas share a disk, the second write costs five times as much.

## Where the bytes live

[The first design](segment-files.md#are-the-segments-the-raft-log) wrote each batch to the Raft log, and again to a segment when it was applied.

| Option | Verdict |
| --- | --- |
| Write segment rows at append, and keep only headers in the Raft log | A row's position and whether it is taken at all are decided at apply. The machine would have to run ahead and undo, and each append would sync two files. |
| Keep the Raft log for the whole window, and serve from it | Copies, backups, the scrub and the archive all rest on "the tables are the state". Each would need a second path. |
| Let the tables link to the files of the `raft-log` crate | Those files also hold each replica's votes and purges, so they differ. A replica that was away for longer than the Raft log reaches, which is 16 s at the full rate, would copy the whole window. |
| The same, with a flag in an entry to start each file | The leader would need to know the size of a file that it may have begun in the middle of. |
| **The same, with files of entries alone, cut where their own checksums say** | Chosen. It is content-defined chunking. Replicas write the same files, and one that begins in the middle falls in step within a file or two. |

That meant writing the Raft log's files ourselves. The `raft-log` crate stays only to read the folders of 0.1.0.

The machine knows nothing of it. When it puts a row in a segmented table, the layer compares the row's end with the command's, and borrows what is equal. An explicit call was the first
idea, but the machine gets decoded commands, and the simulation has no files. Comparing can cost an optimisation if somebody reorders fields, which a test notices, and can never cost an answer.

Hard links do the counting. The Raft log purges its own name as before, and a copy takes links like any other file of the tables. Three traps showed up in the design:

- A dropped file is deleted only after its last reader. If the open file were linked again under the same name meanwhile, that deletion would take the new link. So the newest link is never dropped, and no number is used twice.
- Truncating in place would cut a file that tables, or a copy of them, still use. A truncation or a start writes a new file instead, which also sheds the pages of a failed sync. The tables then take a second link.
- A leader applies entries before its own sync. So a checkpoint waits for that sync before it points at them.

The price is that a replica's files are no longer the archive's objects, and that a linked file keeps its empty entries and refused appends for the window.

## Sending

| Option | Verdict |
| --- | --- |
| Pass entries along a chain or a tree of replicas | It spares the leader's link, but a slow relay then delays commits, and each needs its own failover. |
| Several ordered streams, merged by sequence number | Every small append would pay for the merge and for two more threads. |
| **Large appends as calls on four more connections, with a ticket in the one stream** | Chosen. At a low rate nothing changes. |

Entries now close at 256 KiB and not 1 MiB, so that one slow connection holds up the stream for 8 ms. The slow-leader policy sees a capped link only because its probes queue behind appends,
so a probe follows them onto those connections when all four are busy.

A feed has the same problem in the other direction, and the same kind of answer. Having each follower open four streams of its own, each for a share of the positions, would have put
four sources' health and lag into every choice of source. So the striping lies under the feed: the source invites a follower to open more connections once it has sent 16 MiB in a second,
and its first stream says which has the next message.

## Measured

`crates/log/examples/load.rs` ran five replicas in one process on an 8-core virtual machine, with one disk and over loopback. The builds alternated, and each figure is the median of a run's ten parts.

| | Before (five runs) | Written once, with parcels (three) | And with the leader compressing, and later changes (two) |
| --- | --- | --- | --- |
| Highest rate | 590,000 to 661,000 | 1,068,000 to 1,168,000 | 824,000 to 846,000 |
| There, CPU for a record | 8.2 to 9.9 µs | 5.8 to 6.3 | 7.5 |
| There, on the leader's Raft thread | 0.43 to 0.47 µs | 0.10 to 0.11 | 0.19 to 0.21 |
| Bytes that a replica writes | 347 to 352 | 175 to 178 | 175 to 178 |
| At 400,000 a second, p99 to accept | 39 to 136 ms | 17 to 41 | 22 to 48 |
| There, CPU for a record | 7.9 to 10.5 µs | 9.8 to 10.3 | 10.6 to 11.1 |
| There, on the leader's Raft thread | 0.37 to 0.55 µs | 0.38 to 0.42 | 0.66 to 0.68 |

Two guesses were wrong. The old design already carried 400,000 a second on this machine, so what the change buys is slack, a shorter tail and half the disk's bandwidth. And Raft's thread was never
the limit here: at 400,000 it does no less than before, probably because its cost is for each entry and there are now more than twice as many. Nor does the total CPU fall at that rate. In a profile, taken
beside another run, about a third of it was the kernel giving out fresh pages. The third column's fall was not split between compression and the other changes in it.

Parcels first began at 64 KiB. At 50,000 a second that cost a fifth more CPU in one run, for a rate that one connection carries, so they begin at 128 KiB.
At 1,500 a second a replica writes as much as before, since nearly all of it is the pages that each sync touches.

The store and the parcels were not timed apart, and the several connections were not timed between machines, which is where they matter.
