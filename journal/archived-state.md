# State snapshots in the archive

- **Topic:** The log and its followers
- **Summary:** A log replica archives the state when two followers' copies agree, under twenty names that it reuses.

**Problem.** A follower with an empty disk took its state from a peer. With no peer, as after the loss of every disk, it replayed the log from
genesis: at the reference load, 47 billion transactions for each year of the chain's life.

## Who uploads

The archive holds the only copy of old segments, and a key that can put an object can overwrite one. A builder or an rpc node may be broken
into, and a verifier belongs to a participant. All of these options were argued, and only the last was built.

| Option | Verdict |
| --- | --- |
| Any follower uploads its own checkpoint | Every follower needs keys, and one broken node can replace every snapshot, or fill the bucket. Readers would notice, but would then replay from genesis. |
| A log replica takes one follower's snapshot, and rebuilds the root as it streams | Sound, but the replica would decode a stranger's bytes. A snapshot's tombstones must be in memory to be checked, so a broken follower could exhaust each replica in turn. It also costs the replica a hash for every leaf. |
| The same, unchecked, from a random follower | One broken node spoils its share of the snapshots, and chooses their size. |
| **A log replica compares two followers' bytes** | Chosen. The replica is trusted and already has keys. It decodes nothing, holds a few parts of 8 MiB, and the honest source bounds the size. |

The comparison works because a snapshot is a function of its block: leaves go in the order of their keys, and so do tombstones. The replica asks for a
block a few seconds ahead, since followers keep only their newest. Two releases that encode differently would fail to agree until an upgrade is over.

**A mistake found while writing it.** A follower whose reader stalled simply ended its stream. With a slow archive both sources would give up at the
same offset, agree, and leave a snapshot that was cut short. A stream now ends with an error unless it is whole.

The replicas also serve the snapshots, as they do old segments. So no builder or verifier has an `[archive]` section.

## How many

| Option | Verdict (argued) |
| --- | --- |
| Keep every one | To start in 30 s, a snapshot can be only about a million records old. With 4,000,000 wallets that is 380 bytes a transaction, twice the log. |
| Keep the last few | A restore from last week's backup finds none at or before its head. |
| Delete on a schedule | The keys would need the right to delete, which the log's segments are safer without. |
| **Twenty names, reused as in the Tower of Hanoi backup rotation** | Chosen. Nothing is deleted, and a block that is `n` uploads old has a snapshot at most about `3n` before it. |

Nothing about them is in the Raft state. The labels in the archive are the only record, so a restore needs no step for them.
