# The only rpc node gave old answers when it was cut off

- **Topic:** Wallets

**Found by** a model that reviewed [the first fix](old-answers-from-a-cut-off-node.md).

**How it showed.** With one rpc node, or with all of them cut off from Harrowgate, the chain went on and stock clients got old nonces and `null` receipts. A node that had learnt that it was behind also forgot it as soon as its peer missed an answer.

**Cause.** Only other rpc nodes were asked whether Harrowgate was still there, and each round of answers replaced the last.

**Fix.** Every follower notes the head in Harrowgate's last heartbeat, and an rpc node asks three builders as well as three peers. The chain cannot go on without a builder that hears Harrowgate.
A node that is two or more blocks behind what it has been told stays unready until it hears Harrowgate itself. One block is forgiven, since any node may miss the last commit before an outage.

**Tests.** `the_only_node_learns_from_a_builder_that_it_alone_has_lost_harrowgate`, and `a_cut_off_node_gives_no_old_answer` in the independent check. The cluster's
`an_rpc_node_that_is_cut_off_is_not_ready_unless_every_one_has_lost_harrowgate` cut off only the rpc nodes and expected them to be ready, which was this bug. It now expects them to be unready, and then cuts off the ledgers for the outage.

**Cost.** When every rpc node has lost Harrowgate and the chain goes on, none answers reads.

**The node that reached only the log.** Such a node saw what it would see in an outage, and went on giving old nonces with a stale mark. The log's leader already reads Harrowgate's head four times a second, so it now answers the same question.
Each role is asked in rounds of its own, since a round used to wait 2.5 s for nodes that were out of reach. The test is `a_node_that_reaches_only_the_log_gives_no_old_nonce`, and the independent check makes that cut on real processes.
A node that lacks just the last block before an outage now fails reads for 3 s of it.

**Rejected.** Failing reads whenever no builder answers would stop stock clients from sending when Harrowgate and the builders are down together.
So a node still takes its loss for an outage if everybody whom it reaches has lost Harrowgate too.

**A check that could flake.** `a_cut_off_node_gives_no_old_answer` allowed 5 s of wall time, which a stalled machine can use up. It now counts only time in which the check itself got to run, in steps of at most 0.25 s. Counting by the nodes' answers would have excused a slow node.
On a machine that keeps up, that is the same 5 s.
