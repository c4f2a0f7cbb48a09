# Bootstrapping once

- **Topic:** Replication
- **Summary:** Only an operator starts a chain from genesis, and only once.

**The problem.** A replica with an empty folder wrote its group's first entry by itself, and a group of such replicas elected a leader.
That is how a new chain started, and it is also what happened when every ledger's volume was left unmounted: Harrowgate came back at
genesis and served banks. A restored folder had no identity either, and its forced term let it replace a live group's data.

An empty folder cannot say whether it is new. So the evidence that a chain has started has to lie somewhere else.

| Option | Verdict |
| --- | --- |
| A marker beside each node's config | Argued. It goes when a host is rebuilt and its files are copied out afresh, which is just when a volume is likely to be missing. |
| `init` ships a formatted data folder, or a one-time permit, with the host's files | Argued. Copying the files again ships it again. |
| A `--bootstrap` flag on `kestrel node` | Argued. It ends up in the service's unit file, and stays there. |
| Ask the followers whether they know a chain | Argued. They can be empty too. It is kept only as a second check. |
| A record that the chain *has* started, in the deployment's folder | Argued. Deployments of 0.1.0 have none, and a lost file would allow a second start. |
| **A record that it has *not* started, which one operator command uses up** | Chosen. A missing or used record allows nothing but a restore. |

The command tells one replica of each group. The others learn the identity from a peer and start with a wholly empty Raft log, so
they have no membership and cannot stand for election. The first design let them write the first entry as before once they had an identity.
That fails by argument: four wiped replicas learn the identity from the fifth, the fifth then loses its volume and learns it back, and five
empty replicas elect a leader. Having one first member also made a new chain and a restore the same procedure.

A two-phase start (give every replica the identity, use up the record, then release them) would close the moment in which the command
is killed after starting both groups and before recording that. It needs one more state on disk. Instead the record says "starting" first,
and running the command again finishes it. What remains is an old copy of `bootstrap.json`, with every replica empty, no follower that knows
a block, and an operator who runs `bootstrap` anyway. The group's ID is drawn at that moment and not by `init` for this reason: the two
histories then refuse each other when the volumes return.

The identity travels in a header of every call, and the server checks it in one place. Putting it in each message would have left the next new call to remember it.

## What the tests found

- **A waiting ledger hung its clients.** Its public port was bound but not served, so a bank's client that tried it first never moved on to
  the two healthy replicas, and the test's load stopped. It now closes those connections.
- **Refusing by identity was not enough.** The test put another chain's `raft/` folder under a node's own identity file. Its peers refused it,
  as designed. But it came from a group of one, so it elected itself, reported ready and served the other chain's ledger. The folder's header
  now names its genesis. By the same argument enough folders from before a restore could elect a leader, so a replica that hears from a
  later generation stops with an alarm.

## Folders of 0.1.0

They get the first 16 bytes of the genesis hash as their ID, and generation 0. Every replica and every backup computes the same value alone.
Having the first new leader replicate a random ID was ruled out: backups could not learn it, and replicas would need an identity to elect that leader.

## `init`

`init` is offline, and cannot know who votes. Recording each replacement in the deployment's folder would go stale whenever `replica replace`
ran on another machine, so `init` asks the running group, and only when it is about to remove a replica. Guessing that a host was renamed
from its unchanged address fails when hosts share an address, so the description says it, with `renamed_from`.

A participant's own key lived in `keys.json`, which the next `rsync` overwrote. Leaving that file out of the list for hosts that already have
it would break the list for a rebuilt host. A new file alone would not help those who had followed the old instructions. So a verifier
itself copies such a key to `participant.keys`, which `init` never writes, and signs with whichever key Harrowgate names.
