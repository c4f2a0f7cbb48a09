# One round trip for a read

**The problem.** At three sites 80 ms apart, a stock wallet took a median of 1.26 s to fill and send, of which the connection and the send explain 0.24 s. A fill must see all that any node has accepted or shown, so it needs a linearizable read of each group.

| What a fill paid for | Round trips | Now |
| --- | --- | --- |
| A wait for the call in flight, or for one of two slots | Up to 1¼ | Calls overlap after about 20 ms. |
| The way to each leader, and that leader's round among its voters | 2 | 1 |
| Some leg nearly always waits for Harrowgate at this distance, so the shared round gave up. The general way checked the head again, | 2 or 3 | None. The round makes the forecast, and the estimate runs on both its scenarios. |
| and only then asked for the log's end again. | 2 or 3 | None. Where the general way is still needed, it asks both groups together. |

From a client 40 ms away, a fill then took a median of 152 to 162 ms at the three sites, and 135 at best, in a debug build on a busy machine. The roofline is 120.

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
