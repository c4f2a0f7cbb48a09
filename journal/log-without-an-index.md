# Leaving the log's index behind

- **Topic:** The log and its followers
- **Summary:** The log takes any number of copies and cuts for ever; old entries keep their old rules.

Protocol version 2 lets execution skip repeated copies, so the log needs no index of hashes
([what that index cost](log-hash-index.md)), and it cuts for ever instead of [keeping a debt](log-cuts.md). Removing both is easy. The
difficulty is a group that release 0.1.0 left behind.

## Old entries must still deduplicate

Replicas stop at different entries, and a replica's tables trail its Raft log by up to a checkpoint. So one replica applies an entry
under the new release that another applied under the old one. If the new code took a repeated hash that the old code dropped, every later
position would differ between the two, silently.

| Option | Verdict |
| --- | --- |
| Drop the index when the folder is opened | Wrong, for the reason above. |
| Require a clean shutdown that applies everything first | A node is promised that any moment is safe to be killed at, and a dead replica's disk may come back later. |
| Refill every replica but one | Gives up the other copies during an upgrade, which is when they are most wanted. |
| **Keep the old `apply`, and end it by a replicated entry** | Chosen. It is about 110 lines in `v1.rs`. |

There is no separate upgrade command. The old variants keep their places in the command's enum, the new ones sit under one `V2` variant,
and the first of those ends version 1. A new leader ticks at once, so nothing has to decide when to send it.

The old commands also write the old bytes. Decoded records would have been equal either way, but chunks close by size, so replicas would
have had different rows for the same records, which would be in the way of ever comparing or archiving them by hash.

The evidence is `v1/recorded.bin`: 120 random commands run through 0.1.0's own machine, with 67 new hashes, 10 repeats, 16 `busy` answers,
7 late appends and 34 cuts. The new machine gives the same tables byte for byte, from empty and from the old tables at entry 40.

## Deleting the table

| Option | Verdict |
| --- | --- |
| fjall's `clear` | It is O(1), but not atomic with a batch. It would remove the marks by which a store proves at start that no table has lost writes, so a crash just after it would read as damage. |
| Delete rows inside `apply` | A range of an unordered table sorts its whole write buffer, on the one thread that applies commands. |
| Remove it from the list of tables | Backups and batch marks name tables by their place in that list. |
| **Ordinary deletions after each checkpoint, on the checkpoint's thread** | Chosen. The machine only says that the table is retired. |

The rejections were argued from the code. The sweep's rate follows from its constants and was not timed.

## Control records

A block with no transaction used to be invalid, so 2,500,000 control records after the last transaction made the log `busy` for ever.
Empty blocks end that. Leaving control records out of the backlog was considered, and needs a count of transactions in every chunk, which old
chunks lack. Refusing them at the backlog's limit would stop the proofs that drain it. So each publisher has an allowance instead. The leader
keeps it outside the state machine, so that a flood does not reach the Raft log at all.
