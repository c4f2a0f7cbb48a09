# What replication assumed of its libraries, and what they do

- **Topic:** Replication
- **Summary:** What replication assumed of its libraries, and what they really do.
- **Overturned by:** Half-written records: [failed-syncs-and-copies](failed-syncs-and-copies.md)

Found by reading fjall 3.1.13, lsm-tree 3.1.10, raft-log 0.4.6, chunked-wal 0.2.3 and openraft 0.10.2 beside our calls.
"Shown" means that a test failed before the fix. The rest are argued from the source.

| We assumed | The library | What could follow | Fix |
| --- | --- | --- | --- |
| A snapshot sees whole batches. | A flush or compaction that ends raises the visible sequence number past the batch being applied. Shown, within a second. | A backup or a copy with half a checkpoint in it; an rpc node reading half a block. | The store takes one snapshot after each batch, and hands out that. |
| Every file is checked. | A table's list of files has a checksum that is written and never read. Shown. | One bit can change a file's sequence number, so that old rows win. | The store checks it before opening. |
| The marks show any lost table. | A table whose `current` file is gone is deleted and made anew. One that was only ingested had no marks. Shown. | A restored replica with a table silently empty. | Ingesting writes marks. |
| A wait of zero takes the writes that are queued. | It takes none, so each append has a sync to itself. | One slow sync delays up to 32 entries by a sync each. | Wait 20 µs. |
| What a start reads back is on disk. | Opening does not sync. After a kill, the tail may be only in the kernel's cache. | An acknowledgement of entries that a power cut then takes. | Sync at start. |
| A folder with no manifest is new. | Ours. It made empty tables, swept the old ones away, and only then refused to start. | A last survivor deletes its own data. | Refuse first. |
| A failed write means a full disk. | Damage that a compaction finds poisons the store in the same way. | A misleading message. | It names both. |

## Read, and found to hold

- openraft purges the log only after the snapshot that covers it is installed, and truncates a conflicting log before. A start
  with tables ahead of the log purges the gap. So a crash at any point of an install opens.
- It takes the reply to a snapshot to mean that the follower has the snapshot that *it* offered. So an order to copy names that
  entry, and the source must have applied it.
- We do not store the commit index, so the tables may go back at a start. That is allowed, and no client is answered until the replica
  has rejoined.
- raft-log syncs a full file before it writes to the next, syncs the folder for each, and repeats the vote at the head of each.

## Left as it is

raft-log drops a last record that is cut short or all zeros, but calls one that is half written and half zeros damaged. A filesystem
that grows a file before its data is down could leave that after a power cut. The replica would stop, and lose nothing that it had
acknowledged. ext4's default mode does not do this.
