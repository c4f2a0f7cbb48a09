# Segment files for the log

- **Topic:** The log and its followers
- **Summary:** Records lie in compressed batches, in segment files that are written when entries apply.
- **Overturned by:** The second write: [written-once](written-once.md)

The log kept its records in a table of the general store, uncompressed and for ever. Three things were wrong with that. Nothing could be
dropped, since a blob file has no meaning outside the store that wrote it. Every byte went through the Raft log, the store's journal and a blob
file. And the leader decoded, stamped and encoded every transaction. A prototype in which segment files were the Raft log, and batches
were opaque, had taken the leader from 17.5 to 2.5 µs a record, and a record from 286 bytes to 170.

## Are the segments the Raft log?

Not at this point: they were written when entries were applied. [written-once](written-once.md) has the next step.

| | Segments are the Raft log | Segments are written at apply (chosen) |
| --- | --- | --- |
| Writes of each byte | 1 | 2, from 3 |
| What a file holds | Raft entries: terms, ten empty ones a second, and appends that came late or found the log busy | Records only |
| A position | Follows from applying every earlier entry, since `Busy` and cuts are decided then | Is in the file |
| The same bytes on every replica | Only once committed. A new leader truncates, and forced recovery renumbers entries. | Always |
| A refill, a backup, the bad-disk rule's marks | All assume that the tables alone are the state, and that the Raft log can be purged | Unchanged |
| The ledger | Needs the present Raft log anyway, so there would be two | Shares everything |

The prototype had never been restarted or refilled, and those paths are where this project has found its data losses. So the second write stays for now.
The rest of the way is to leave batches out of what is applied: keep the Raft log's files once they are purged, let the extents below point
into them, and have the uploader make the archive's object from those. The price is the second row: replicas' files would differ, so a refill could no longer
change its source for free. Measure first whether the second write is what limits the rate. It is sequential, and off the commit path.

## A kind of table, not a second store

| Option | Verdict |
| --- | --- |
| The machine writes files itself | It is deterministic and has no I/O, and the simulation runs it on tables in memory. Refills, backups and restores would each need a second path. |
| Keep the open segment in a table, and write the file when it is sealed | Simple, but four writes of each byte. |
| Checksummed blocks inside the file, found by hopping over their headers | No index at all. But checkpoints come at each replica's own moments, so the files would differ. With a block for each batch, a seek in the applying thread would scan up to 16 MiB. |
| **Bare rows in the file, and their extents committed with the checkpoint** | Chosen. |

So there is a small index after all: one row for each 256 KiB, or for each checkpoint, dropped with its segment. It pays for itself. A file's
length is committed atomically with the applied entry, so nothing ever has to tell a torn end from damage, which is the hardest question for the
Raft log and the journal. A reader's snapshot of the tables is a snapshot of the files too. And the copy of a replica needed only
one more list of files.

Two traps showed up in the design. A copy hard-links the files that a replica already has, so truncating an open segment at a start could cut the
file of tables that are still in use. The first append therefore copies the committed part to a new file, which also sheds the pages of a failed
sync and rebuilds the checksum. And stores and backups know tables by their place, with replication's own two after the machine's, so
adding a table would have made an old store look damaged. Added tables now go after those two.

## Batches

The hash and the sender are derived, so a false hash can no longer be expressed, and a false sender takes a false key. That a wrong key
once cost only time is given up for 52 bytes a record. The log can no longer take half of an append, so `Busy` is for the whole batch.

A malformed batch must give the same records to every reader, in the number that the log counted. A new kind of entry would have touched execution, the
manifest and the rpc node. Instead it unpacks to empty transactions with a false hash, and everything that voids a forgery and names its origin applies unchanged.

Messages to followers are bounded by what batches state they unpack to, not by their size: a megabyte of compressed zeros would
otherwise be gigabytes in every follower.

At first the rpc node compressed its batches. That made the library's verdict on a crafted frame part of the protocol: two versions
that disagreed about one would split the followers. These are the ways out:

| Option | Verdict |
| --- | --- |
| Pin the version, with frames and their verdicts as a test | No list of frames covers a format of that size, and the version could never be raised. |
| The leader unpacks each batch, and refuses a bad one | A reader with a stricter library must then halt, so one rpc node could stop it. |
| LZ4 blocks, read by a decoder of 30 lines that is the protocol's definition | Built, on the guess that signatures and keys are most of a record anyway. Then measured: 208 bytes a record in the archive at 1,500 a second and 177 at 10,000, against zstd's 187 and 160. The limit is 200. |
| **The rpc node sends plain bytes, and the leader compresses them** | Chosen. Replicas do not lie, so every frame is well formed, and all versions agree on those. The leader pays for it, but on its pool. It receives more, and sends each follower less than with LZ4, which is the scarcer direction. |

What is left:

- A feed unpacks in the task that receives it, with scalar Keccak, and a relay unpacks what it only passes on. At 400,000 a second that belongs on the pool, with the vector code.
- Small batches do not compress. Only the archive could do better, by compressing across batches, and its object would then no longer be the replicas' file.

## Leaving the chunks

Converting at a start would keep a large log down for as long as it takes to rewrite it. And replicas stop at different entries, whose old commands must still
write chunks. So a replicated command moves 2 MiB at a time, and every replica makes the same segments. The hash chain starts anew at the
first record of version 2, since the old records' hash is not known until they have all moved. Deleted blobs are freed only by a
compaction, which a table with no more writes never gets, so one is asked for. That passed a test of the table's reported size, and freed nothing of the 123 MB that the real
0.1.0 had written: fjall notices that old snapshots have ended only when a memtable is rotated, and deletes replaced files at a later rotation still. So it now takes
several rounds, and the test counts files.

## Measured

Both builds ran `workloads/retention.toml` in turn, with three log replicas, two rpc nodes and 100 edits a second. The figures are differences in each process's
counters over 30 s. These were development builds (the project's code at `opt-level = 1`) on a 32-core machine at a load average of 130 to 300, so the CPU times only compare the two.

| For each record | Before, 10,000/s (two runs) | After | Before, 1,500/s (one run) | After |
| --- | --- | --- | --- | --- |
| Bytes that the leader receives | 284, 284 | 159, 160 | 298 | 194 |
| Bytes in segments | | 158, 161 | | 187 |
| Bytes that another replica writes to disk | 805 to 891 | 343 to 354 | 1,263 | 890 |
| The leader's CPU, µs, with uploading after | 23.6, 33.5 | 20.5, 19.6 | 348 | 242 |
| Another replica's CPU, µs | 16.2 to 17.6 | 11.8 to 12.6 | 165 | 129 |

The bytes beat the prototype's 170. The CPU is nowhere near its 2.5 µs, and this run cannot show whether it would be: a record costs twelve times as much at 1,500 a second
as at 10,000, so nearly all of it is paid for each call and each Raft entry, not for each record. It has to be measured again in a release build, at rates where batches are full.
