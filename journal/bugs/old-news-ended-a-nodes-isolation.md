# Old news ended a node's isolation

- **Topic:** Links and followers

**Found** in a run on 28 machines that cut off the leaders' site, at 150,000 sends a second.

The two rpc nodes at that site failed `/ready` within a second, and then passed it again four times during the cut. They took sends that could go nowhere, and shed 490,000. The worst wait rose by 4.6 s.

**The cause.** A replica of the ledger at their site was starved of CPU, and about 20 s behind. When a node turned to it, it went through its backlog. The node compared each time in the feed only with the one before, so it took that for a group that moves, which ends isolation.

**The fix.** A group moves only when it shows a later time than it ever has. If its time goes back for good, a node judges isolation by the replicas' answers alone.

**Test.** `the_old_news_of_a_replica_that_is_behind_does_not_show_that_its_group_moves`.
