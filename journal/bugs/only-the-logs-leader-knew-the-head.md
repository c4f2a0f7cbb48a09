# An rpc node that reached only a follower of the log served an undone block

- **Topic:** Links and followers

**Found by** a model that tested, from outside, the limits that the manual admitted.

**How it showed.** A forced recovery undid a withdrawal while an rpc node reached one follower of the log and nobody else. The node stayed ready, and gave a successful receipt for it.

**Cause.** [A node that has lost Harrowgate](a-cut-off-node-missed-a-recovery.md) asks its peers about recoveries. Of the log only the leader read Harrowgate's head, yet any replica's feed kept the node from counting as cut off.

**Fix.** Every replica of the log reads the head. A node also goes on telling of a recovery after it has lost Harrowgate itself.

**Test.** `every_replica_of_the_log_tells_of_a_forced_ledger`.

**Cost.** Four more reads of Harrowgate a second for each follower of the log. A node none of whose peers has heard of the recovery still gives only the stale mark.
