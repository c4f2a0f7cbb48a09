# A damaged journal left silent holes

- **Topic:** Replication
- **Summary:** Marks in the tables reveal writes that a damaged journal has lost.

## How we knew

The black-box check truncated a stopped ledger's older fjall journal. The replica started, voted, and
answered `allocation_missing` for 20 of 31 sampled live allocations. One flipped bit did the same in 6 of
14 tries, and an rpc node lost blocks 99 to 187 and answered `null` for their receipts.

The wrong guess was that a checksummed journal either replays or fails. fjall checks a batch's checksum
only if the batch parses. Anything that does not parse counts as a torn end, in any journal, so it cuts
that file and goes on to the next. Our own flipped-bit tests passed because their stores were too small to
have a second journal, or a table that had been flushed.

Tables are flushed one by one, which gives two kinds of damage: a hole in the middle of some tables, and
one table ahead of the checkpoint, so that commands would be applied to it twice.

## Options (argued)

| Option | What it misses, or costs |
| --- | --- |
| A numbered row for each checkpoint, in a table of its own | That table can be flushed past the damage while others are not. |
| Compare each journal's length before and after opening | Opening destroys the evidence, so a second start succeeds. Journals are also padded. |
| Parse the journals ourselves | A copy of a private format. |
| A counter in each table | A later batch overwrites it and hides the hole. |
| A numbered row for each batch, in each table | Sound, but a start reads 345,000 rows a table for each day of life. |
| **Each batch writes its mark in each table that it touches, and deletes the one before** | Chosen. A lost batch leaves a mark undeleted, for good. |

The marks sort last. Sorted first, they would make every file of the log's append-only table overlap every
other, and compaction would rewrite it all.

A replica that finds damage stops and says so. An rpc node throws its history away and fetches it again.
Both use one crate, `disk`, which also removed two copies of the fjall settings.
