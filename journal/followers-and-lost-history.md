# A follower notices lost history

- **Topic:** The log and its followers
- **Summary:** A follower keeps checking that both groups still have what it has read.

When Harrowgate lost committed blocks, rpc nodes went on calling them final, with no warning. A follower asked for the head once, at its
start, and was content to be at or past it. Its feed was silent, since a replica sends nothing to a follower that is ahead.

## What counts as evidence

A heartbeat that is behind proves nothing, because a replica or a relay may only be late. A linearizable answer does, but only against
what the follower had read *before* it asked. So the follower copies its position first, then asks, and compares with the copy.

Comparing positions alone fails for the log. It now cuts for ever and takes thousands of records a second, so a log that has lost its tail soon
grows past the follower again. `CheckLog` therefore also returns a digest of the follower's last record. The follower compares what it has
read, not what it has executed, so no role has to report its progress.

That was not enough either. If the log grows past the follower *between* two checks, the follower reads on, and its last record is then one of the
new history. Two histories can only be joined where the feed opens a new stream, so the follower also keeps the last record before each such place until
the log has confirmed it. A follower whose relay made the join, with no break in its own stream, does not see it. The relay raises the alarm, and the
follower stops at the next commit, whose manifest hashes other records.

`CheckLog` carries its own generation. With the ledger's alone, a restored log that starts before the old ledger has been stopped would
raise a false alarm on every follower.

The price is one linearizable read of each group for each follower and period. The period grows with the topology, so that each group gets
at most about 25 a second. At 1,000 nodes that is 40 s, during which a follower can still report a lost block.

## After a restore

| Option | Verdict |
| --- | --- |
| Each role resets itself in place | Three roles would each need to stop their threads, close their stores and end their subscriptions, for an event that almost never happens. |
| Exit, and let a supervisor restart the node | A devnet has none. |
| **Note the new generation durably, and `exec` the same program** | Chosen. The next start deletes the data before any role opens it, so a crash at any point is safe. |

A new folder has generation 0, so a new node on a restored chain starts over once too. That costs one more reading of genesis, and saves a special case.

The start deletes a fixed list of names, not everything in the folder. Somebody will put a replica's folder or their notes inside a
follower's, and a restore is the worst moment to lose them.

A lower generation raises no alarm. Nothing in the follower is in doubt, and it should go on by itself once the right disks are back.
