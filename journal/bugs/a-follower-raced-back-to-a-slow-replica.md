# A follower raced back to the replica that it had left

- **Topic:** Links and followers

**Found** in a run on 28 machines at 150,000 sends a second, when a lost site returned and caught up through the replica that fed the lead builder.

The builder left that replica twice in 3 s for falling behind, and went back to it each time. It sealed one block 5.3 s late.

**The cause.** A source that had lagged only came last in the list. The leader declined, and the far replica needed 90 ms to answer, but the next source is tried after 37 ms. A replica that lags still answers at once, so it won every race.

**The fix.** For a minute, a replica that has lagged is asked only as a last resort, after the leader. A builder treats every such replica so. Other followers treat only the latest so, since in a general overload they would otherwise all end on the leader.

**What failed.** We first reused the mark of a last resort, which a lone replica has too. A follower then never left a relay that repeated old data, and two tests of relays showed that.

**Tests.** `a_feed_goes_far_rather_than_back_to_a_near_replica_that_cannot_keep_up` and `only_a_builder_goes_to_the_leader_when_no_other_replica_keeps_up`.
