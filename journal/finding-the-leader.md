# Finding a leader that may only be slow

- **Topic:** Replication
- **Summary:** A caller tries other replicas beside a silent leader, and knows whether its call was sent.
- **Overturned by:** A budget for those calls: [health-and-hedges](health-and-hedges.md)

## Problem

A killed leader resets its connections, so callers move on at once. A paused or cut-off one says nothing,
exactly like a leader that is syncing a large batch. The time that callers take to give up on it is added
to every waiting wallet's latency, on top of the election.

## Options

| Option | Verdict | Evidence |
| --- | --- | --- |
| One long timeout, then the next replica | A failover costs the timeout, however quick the election. | Argued |
| Short timeouts, then the next replica | A leader slower than the timeout never gets to answer, and is sent the call again each round: overload feeds itself. | Argued |
| Learn the leader from the feed | One more stream to keep right, and provers have no feed. | Argued |
| **Leave the attempt open, and try the others beside it** | Followers say `NotLeader` until one wins, and then it takes the call. A slow leader is asked again only after 1 s, doubling. | Measured, below |

## Measured

Five logs on one 32-core machine that was heavily loaded by other work (load average 65), development
profile. The leader got SIGSTOP, and an rpc node at once made a linearizable read through the group. Ten
runs, with the election's end taken from the new leader's log line:

| | Least | Median | Most |
| --- | --- | --- | --- |
| Election | 429 ms | 443 ms | 514 ms |
| Answer, after the election | 4 ms | 7 ms | 27 ms |

The other options were not built, so there is no figure for them.

## Wrong guesses

- The first version probed every 25 ms whatever the request. A probe is a copy of the request, and
  ledger replicas forward what they are sent, so a slow 1 MB submission would have been sent up to 40 times
  a second. The pause now grows by 1 ms for each 4 KiB. Found by reading, not by a failure. The price is that
  a large request notices a new leader later.
- Cancelling the future that hyper returns for a client connection does not close its socket: the real work
  is in a task that hyper spawns. A replica in an in-process test stayed in touch with peers that were
  "closed". Those tasks now run under the node's own cancellation.

## Why the connection is ours

The door must tell a wallet "not accepted" or "in doubt", and be right. With a channel that dials inside
the call, a timeout while dialling looks like a timeout after sending. So a peer dials first, in a task that
outlives the caller, and only then hands the request to tonic. Whatever fails before that point was
certainly not applied; whatever fails after it is in doubt, unless the callee itself says otherwise.
