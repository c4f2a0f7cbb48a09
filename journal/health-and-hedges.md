# Readiness and hedges that do not make things worse

- **Topic:** The log and its followers
- **Summary:** A node that is behind or stuck is not ready, and hedged calls have a budget.
- **Overturned by:** Builders, feeds and readiness: [judging-against-peers](judging-against-peers.md). Large requests: [copies-of-large-requests](bugs/copies-of-large-requests.md)

## When an rpc node is not ready

**Problem.** An rpc node stayed ready when it was cut off, or when its disk was stuck, so a balancer kept sending it half of all payments.

| Test | Verdict (argued) |
| --- | --- |
| Its lag behind the log | Every node lags at once under an overload, and after Harrowgate's outage. The balancer would drop them all. |
| Silence from Harrowgate | The same, in an outage during which sends must still be taken. |
| Ask other rpc nodes for their heads | One that is broken into could take the rest out of service. |
| **Harrowgate has committed a block that it has lacked for 3 s, the log is silent, or a sync is stuck** | Chosen. A commit proves that a builder and every participant have executed that block. |

Builders and verifiers use the same test of commits. One that is cut off from everything hears of none, and stays ready.

An rpc node that has lost only Harrowgate cannot tell that from an outage, and stays ready. If the whole log is down, every rpc node fails `/ready`, although it could still serve reads.

A node with a stuck history stops following after 16 blocks, since memory must stay bounded. Its lag then closed admission, and each send waited 1 s for a feed that would not come.
Now a stuck disk exempts it from shedding, and a send does not wait if nothing has been read since the last wait ran out. The log's own limit on its backlog still holds.

## Hedged calls

**Problem.** A call with no answer after 100 ms was sent to the next replica, and Harrowgate's followers pass calls on. Under an overload that turned 32,000 holds a second into 92,000.

| Option | Verdict (argued) |
| --- | --- |
| Tokens, spent on each hedge | A failover with a second replica dead spends them all on hedges that are needed. |
| Followers refuse instead of passing on | A caller that cannot reach the leader loses its way round, and the bytes are still sent. |
| **Wait twice the usual time, and charge only hedges that prove needless** | Chosen. A hedge that wins is free, so a failover costs nothing. |

The usual time alone handles a group that is slow throughout. The budget is for one that is slow now and then, where the average stays low.

## A slow lead builder

It was left to the stagger. A standby answers a question that has been open for 300 ms, and a lead needs up to four one-way trips for that, so by my reckoning one with a link of over about 75 ms is replaced.
Just under that it stays, and the eight to ten one-way trips of a block cost 0.6 to 0.75 s. A shorter stagger would cut this, but makes builders race under load, and I could not measure that trade.

## Feeds

A follower never went back to a replica that it had left, so after some trouble 8 of 12 read from one. It now returns to its own after 10 s, and lengthens its patience when sources keep falling silent.
Neither change has been run under an overload on separate machines.
