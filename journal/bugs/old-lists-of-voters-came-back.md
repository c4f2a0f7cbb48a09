# Old lists of voters came back, through `init`, a recovery and a restore

- **Topic:** The operator's tools and the manual

**Found by** two models that tested maintenance and recoveries from outside.

**How it showed.** Given an old copy of `topology.json`, as its own message had advised, `init` wrote a topology without two of each group's three voters. The next restart stopped the chain.
A recovery from a replica that had missed a replacement gave the removed voter its vote back, so one more failure halted Harrowgate. A restore [before the old node's removal](a-restore-during-a-replacement.md) made four voters.

**Cause.** Nothing compared a group's real voters with the topology. `init` asked only about the names that it was removing, and a recovery kept whatever voters the survivor knew.

**Fix.** `init` asks every listed replica, since an old copy may lack the leader, and refuses if a running group has a voter that the folder lacks. `--lost` overrides that.
`replica recover --force` ends by replacing each such voter with a running replica that has no vote.
The first attempt for restores read the restored membership, but a backup has none. So `bootstrap.json` now lists the retired replicas, and `bootstrap` leaves them out. A replacement that was run from another copy of the folder is not known there.

**Tests.** `a_restore_gives_a_replaced_replica_no_vote`, `init_refuses_a_topology_that_lacks_a_voter` and `a_recovery_from_a_replica_that_missed_a_replacement_keeps_the_new_voter`.

**Cost.** `init` waits up to 3 s more for a silent replica. It cannot tell an old copy while the group is down, or if the copy lists none of its running members.
