# What Harrowgate may forget

- **Topic:** The log and its followers
- **Summary:** The ledger archives its history as one stream of records, and keeps only digests. A command states its time in its ID.

**Problem.** Every edit and leg left about 300 bytes in the ledger's tables for good: 80 GB a day at the reference load, all of which a wiped
replica had to copy. The aim was under 20 bytes a transaction, with one edit for each. The log's rules for dropping a segment could be reused as they were. The
hard part is that the log's machine never reads its history, and the ledger's does: for a settled ID, a used `commandId` and an ended allocation.

## Where history goes

| Option | Verdict |
| --- | --- |
| Keep the tables, put a time in front of each key, and delete old rows | Argued. Every row is written again by compaction and then once more as a tombstone, and its room comes back late. |
| One segment stream for each bank | Argued. Statements would read fast, but 42 open files are synced at each checkpoint, and a quiet bank's segment never fills. |
| **One stream of records in the order in which they arise, and an index of digests** | Chosen. A record is written once. The machine reads only the index. |

Replicas checkpoint at moments of their own, so a checkpoint may not decide where a row ends. Rows end with their command or at 16 KiB, and
anything that was saved lazily, in an order that depended on checkpoints, had to leave that path.

The log fetches whole segments. For a bank with a five-hundredth of the traffic, one page of its statement would then be 500 MB of fetching. So a segment in the
archive ends with a list of its rows' hashes. The segment's hash used to be chained over the rows, and is now chained over their hashes, so the list is checked
against what the group already records, and needs no state in the machine.

## What stays

| Fact | First idea | What was built, and why |
| --- | --- | --- |
| An ended allocation | A pointer into the archive | Its final terms. A late leg's reason needs the recipient, the drawer and the state, and with those the rest is 3 bytes more than a pointer. Reads of it then need no archive. |
| A bank's list of allocations | Archive the listing's rows | The listing was only the bank's `created` updates again, so it is gone. Open allocations remember their places and are listed from memory. Before, listing the live ones walked every one that the bank had ever had. |
| Headers and manifests | A ring of recent ones | All of them, at a quarter of a byte for each transaction at the reference load. Otherwise every follower's feed would have a second, slow path. |
| Keys | A prefix of the ID | A hash of it. A stranger chooses the allocation ID in a leg, and could make up one with a known prefix and get a false reason. |

## The time of a command

Canton takes the time as a parameter of its own, and that was the plan: `issuedAt`. It has a hole. Once a result is forgotten, the same `commandId` with a fresh
time is a new command, and the obvious client, which reads its clock at each attempt, pays twice. Each lookup would also have had to try both the dated and the permanent index.
With the time inside the ID, neither can happen, and `--command-id` needed no second flag. The price is that an old client whose IDs happen to be `@`, 13 digits and `/` changes behaviour.

Forgetting by segment was tried on paper first: drop a segment, and raise the horizon to the latest time in it. One bank with a fast clock then
gets everybody's new commands refused. So the index is ordered by the stated time, and the horizon follows only the ledger's own clock. A time in the future needs no refusal: it is just kept longer.

## The old tables

The first plan had each replica convert its own tables. But replicas left 0.1.0 at different checkpoints, and the entries after those must give the same segments
everywhere. So those entries still write the old tables, and the leader then proposes their rows. That also keeps a range over an unordered table, which sorts 40 MB, out of the machine.

## What failed

The first long run, on a machine with no core to spare, fell behind and stayed there. A repeated command had cost one lookup. Now it cost a thread and a read
of 256 KiB, two at a time for a bank, so slow answers brought resends and those made answers slower. Repeats are now read in batches, and a read keeps its place in the file.
The same run reported broken promises that were the load generator's own: an edit that had waited ten minutes in its queue got `command_expired`, and it took that to mean "never applied".

## The long run

Three replicas on 8 cores took 130 million edits in 23 minutes, and a follower's disk grew by 6 bytes for each. The run began at 150,000 a second and settled near 90,000, when compaction
had grown to 40% of a replica's CPU and the machine had no core to spare.

**Memory is bounded, but not within 10% from the second tenth on.** A follower went from 0.9 to 1.3 GiB by 35 million edits, as the store's cache and write buffers filled, and then stayed within 0.3 GiB of that. The
leader, which also builds every upload, went from 1.4 to 2.6 GiB and was still creeping. How much of that is only the allocator's ten minutes of freed memory was not separated.

A run on separate machines lost its archive for three minutes by accident, at 36,000 transactions and edits a second. Both kept their rate, and the disks began to shrink when it came back. But the ledger's leader grew from 1.6 to 4.2 GiB, and its
next snapshot had to carry the segments that were waiting for their own upload. It could wait for them instead.
