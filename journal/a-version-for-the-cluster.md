# A version for the cluster

- **Topic:** Replication
- **Summary:** The active version is replicated, and the operator activates it once every node has promised to support it.

**The problem.** In release 0.3.0 one constant was the version of the calls, of the rules and of the next amendment. A model that reviewed the design found that the ledger read it while applying a Raft entry.
Raising it would have made a replay of old entries build another hold list, with no error. A leader also began a version without asking any other node, which is safe only after a full stop.

## Showing that old entries apply as they did

Reading for other uses of the constant would not show that none is left, nor catch a changed limit. So releases 0.1.0, 0.2.0 and 0.3.0 each recorded entries of every kind, with the tables that they made from them.
Today's machines must make the same bytes. Those tests passed unchanged when the version rose to 4.

## Who begins a version

These were compared by argument, and only the last was built.

| Option | Result |
| --- | --- |
| The leader, once its peers have the release, as etcd does | Followers and provers are not Raft's members, and one old verifier stops the chain. The last restart would also end the way back, before anybody had watched the release run. |
| The operator's command line calls every node | It needs the operator's certificate and a route to every node, and gives programs no method to call. |
| **A ledger replica calls every node, when the operator asks** | The command is one JSON-RPC call with the operator's token. Nodes already reach each other. |

The replica keeps no progress. Every step can be repeated, and the ledger's own entry is the last, so an attempt that finds the ledger at the old version starts again from the top.
A node that goes back between saying what it supports and promising it fails the promise, and nothing is activated.

## A release that is too old

A node that was named as gone, or has lost its disk, has made no promise. Such a replica must stop at the activation, but `apply` must not compare versions with the binary's.
So the version in the entry has a type that fails to decode if the release lacks it, and replicas already stop at an entry that they cannot decode. The same type guards the call, the stored row and the node's own file.

## Smaller choices

- **Old chains do not move to version 4 by themselves,** though the full stop would make that safe. One procedure then serves this upgrade and every later one, and this upgrade tests it. The cost is that a chain keeps version 3's bugs until its operator acts, so `kestrel status` says what it waits for.
- **`status` shows the active version,** where it had shown that of the next block to commit. That one lags by a proof's time, so a script that activated and then looked would have seen the old version.
- **An amendment is due when the last one differs from what is wanted.** The old rule issued none while any was in the list, so a second activation would have waited for the first to commit.

## What has not been shown

No two builds with different newest versions had run side by side. The tests stood in for the later one with a changed entry, a changed file and messages with more fields. [Two real builds](two-real-builds.md) came later.
