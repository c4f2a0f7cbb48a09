# `status` called a healthy chain stalled during a replacement

**Found by** a model that tested the operator's tools from outside.

**How it showed.** With two log replicas of five dead and two newcomers started, payments became final while `status` exited 1 and pointed to `replica recover`.

**Cause.** It looked for a majority of the topology's replicas, and newcomers have no vote.

**Fix.** A group with a ready leader has its quorum, since a leader is ready only while its entries commit.

**Test.** `survey::tests::a_group_with_a_ready_leader_has_its_quorum_however_many_newcomers_wait`.

**Left.** The counts in the message of a group that has really halted still include newcomers.
