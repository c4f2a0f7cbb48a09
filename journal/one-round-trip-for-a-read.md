# One round trip for a read

- **Topic:** Replication
- **Summary:** A replica at the reader's site asks the leader and the voters at once, and a fill shares one round with its forecast.

**The problem.** At three sites 80 ms apart, a stock wallet took a median of 1.26 s to fill and send, of which the connection and the send explain 0.24 s. A fill must see all that any node has accepted or shown, so it needs a linearizable read of each group.

| What a fill paid for | Round trips | Now |
| --- | --- | --- |
| A wait for the call in flight, or for one of two slots | Up to 1¼ | Calls overlap after about 20 ms. |
| The way to each leader, and that leader's round among its voters | 2 | 1 |
| The holds for the legs before the log's end | Up to 3 | Up to 2, since the lead builder is beside Harrowgate's leader |
| For a nonce, or an estimate that is out of the ordinary, the check of the head and then the log's end | 2 more | None. Both groups are asked together. |

From a client 40 ms away, a fill then took a median of 152 to 162 ms at the three sites, and 135 at best, in a debug build on a busy machine. The roofline is 120. Those calls came at the end of a light load, so few can have waited for holds.

**A wrong guess.** It seemed that the shared round must give up whenever a leg waited for Harrowgate, which at this distance is nearly always. So commit ac171a6e made a forecast in every such round. But the round waits up to a second for the holds, so the forecast was thrown away.
At 20,000 stock payments a second at one site, that raised an rpc node's CPU from 623 to 874 µs a payment, until the round was changed to forecast only once it has given up.
Answering from the forecast without that wait would gain up to two round trips at a distance, for about that much CPU. It has not been tried.

## How a read takes one round trip

| Option | Why not |
| --- | --- |
| A lease at the leader | No safety promise may rest on a clock. |
| Reading the near replica with no check | A nonce could go back behind a balancer. |
| The rpc node asks a majority itself | It would need the membership and the bad-disk rule, and would then still wait for its feed. |

So the rpc node asks a replica at its own site. That replica asks the leader for its last commit, and the voters for their ballots, at the same time.
Raft's usual description notes the commit first and confirms the lead afterwards, but the order does not matter. If a majority still has the leader's ballot at moments after the read began, no later leader had committed anything before it began.
And the commit that the leader notes at any moment after that covers all that it had acknowledged by then. The follower also checks that it counted by the leader's own membership.

A follower near its leader still asks only the leader, since one round there serves every follower. A near replica that is slow would slow every read, so the call is hedged to the leader, and a replica that loses is left alone for 10 s.
