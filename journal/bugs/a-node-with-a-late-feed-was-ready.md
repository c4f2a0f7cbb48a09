# A node with a late feed was ready

- **Topic:** Links and followers

**Found by** a model that restarted an rpc node on a busy core.

The node passed `/ready` while it lacked blocks that were up to 11 s old. Its reads took 4 s, or failed.

**The cause.** A follower is behind once it has known of a commit for 3 s. It learnt of commits from Harrowgate's feed, which waits while the node's queues are full. So the heartbeats were as old as its head, and the two agreed.
Builders and verifiers went by the heartbeat that they had executed, which is older still.

**The fix.** While a follower's last heartbeat is over a second older than its wall clock, it asks Harrowgate for the head once a second. A call does not wait behind the feed. The clock only says when to ask, so a wrong one makes no node unready.
That alone left the finder's script failing for the node's first 3 s, since the commits that came while it started got their 3 s from then. So a starting rpc node is ready only once it is within a block of the head.

**Cost.** One call a second from each follower that lags, or whose clock is ahead. A node whose clock is as far behind as its feed does not ask.

**Test.** `a_node_whose_feed_comes_late_is_not_ready`.
