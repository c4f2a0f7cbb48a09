# Bytes written

- **Topic:** Replication
- **Summary:** Write fewer bytes, since Raft's syncs queue behind them.
- **Overturned by:** For the log: [segment-files](segment-files.md). For the history: [history-in-files](history-in-files.md)

**Problem.** At 62,000 tx/s, with every role on one machine and one disk, the nodes wrote 870 MB/s for 18 MB/s of records. Raft's syncs queued behind that: a
ledger round trip took 47 ms at the median, against 14 ms with the data in memory. A log record was written more than four times, and an outcome more than three.
[The marks](holes-in-the-tables.md) make each flushed file overlap the last, so even a table of rising keys is rewritten.

## Measured

`workloads/50k.toml` for 50 s, with a million wallets and 2,000 edits/s. The figure is `write_bytes` in `/proc/PID/io`, over the transactions accepted. One run
each, on a busy machine, which accepted 1.95 million before and 2.50 million after. So the runs say nothing about latency.

| Bytes for each transaction | Before | After | Kept on disk, after |
| --- | --- | --- | --- |
| A log replica | 1,210 | 930 | 310 |
| An rpc node, with about 100 of checkpoints | 790 | 460 | 250 |

Reading is no slower. One range over 100 MB in the page cache, best of five, took 161 ms before and 117 ms after for rows of 300 bytes, which stay in the table,
67 and 70 ms for rows of 2,100, and 28 ms both times for rows of 18,000.

## Options

| Option | Verdict |
| --- | --- |
| **Large values of `chunks` and `outcomes` in blob files** | Kept. Compaction moves only pointers. In the run above, all but under 5 MB of the log's 682 went there, in 17 files. |
| **A large block's outcomes ingested, before the batch with its summary** | Kept. They are written once. Only from 8 MiB, since each ingestion is a file for good. |
| Ingest each block's index rows too | Argued: four small files would start a merge with a whole level, every 8 s. |
| Compress the journal | `lz4` on 20 MB of real journals took off 21% for the log, which is 7% of its writes, for CPU on every replica. It took 42% off the history's, but that was mostly outcomes. |
| Compress blobs | No checksum covers the length that fjall expands one to, so a flipped bit could add bytes to a value. |
| Ingest the log's chunks at each checkpoint | Argued: it saves another 270 bytes, but several files a second are too many, and the table would be ahead of the checkpoint after a crash. |
| Move the marks | Argued: deleting the last mark overlaps the last file wherever it lies. |

## What fjall does not do for blob files

- It does not miss them if their whole folder is gone, and panics at the first read. So a start makes the folder first, and fjall then refuses.
- It syncs each file but not their folder. ext4, XFS and btrfs sync a new file's name with it. An ingestion syncs the folder itself. A flush runs on fjall's own thread, with no hook before its journal goes, so elsewhere a power cut could lose its file, which the next start notices.
- A start looks for each blob file in a plain list of them all, and each new version of a table writes that list. With a file for each large block, a start takes time as the square of their number (read in its source, not measured).
- A table's kind is fixed when it is made. One from 0.1.0 stays as it was, and a copy takes the kind of its source. A restored backup gets the new kind.
- No checksum covers a table file's list of its blob files. By my reading, damage there stops the node at a compaction, and changes no row.
- Compaction used to read every value once, and so would find early damage. Now a blob is checked only when it is read or copied.

A table of pointers still rewrites its newest file at each compaction, so such files end at 32 MiB in place of 64. A blob file holds one flush or one large
block. Either way there are about twice as many files as before for the same bytes, and at worst eight times (argued).

## What is left

The log still writes each record three times: Raft log, journal and flush. Its flushes are as large as before, 24 to 40 MB. The history's `index` is unchanged, and is
about a third of what the history writes. That share, and the share of the log's `hashes`, will grow in a longer run than these.
