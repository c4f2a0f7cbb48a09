# `status` called a healthy chain stalled during a replacement

- **Topic:** The operator's tools and the manual

**Found by** a model that tested the operator's tools from outside.

**How it showed.** With two log replicas of five dead and two newcomers started, payments became final while `status` exited 1 and pointed to `replica recover`.

**Cause.** It looked for a majority of the topology's replicas, and newcomers have no vote.

**Fix.** A group with a ready leader has its quorum, since a leader is ready only while its entries commit. That left the newcomers in the counts of a group that had really halted, where their empty disks
could bring the advice to recover. So each replica's status now names the voters, and only those are counted. If no running replica knows any, the whole topology is.

**Tests.** `survey::tests::a_group_with_a_ready_leader_has_its_quorum_however_many_newcomers_wait` and `a_halted_group_is_counted_without_its_newcomers`.
