# Fronts stayed in a drill

- **Topic:** Wallets

**Found by** a model that tested restores from outside.

**How it showed.** After a drill, a real restore on the same hosts was followed by every node but the fronts. No wallet was served, yet `kestrel status` passed, and called the chain a drill. Another model later saw the same once after a restore was undone, which lowers the generation, and saw the status pass with every front dead.

**Cause.** A drill has the highest generation. The followers' rule made an exception for it, and the fronts' copy did not. The status took the highest generation of any node, and ignored fronts.

**Fix.** Both use `Node::must_leave`. That alone would let an rpc node that is still in the drill pull a front back, so a front enters or leaves a drill only on the word of a ready node that hears Harrowgate. That first attempt still missed an undone restore. A front therefore also follows a higher recovery number, which it stores, since after a restart any node that was left behind would otherwise seem the later one. The status takes the generation from the ledger's leader, and fails while no front is ready.

**Cost.** A front keeps one more small file, which earlier releases ignore.

**Tests.** `a_front_follows_a_real_restore_that_takes_over_a_drills_hosts`, `a_front_that_keeps_its_folder_follows_a_restore_that_is_undone`, `a_node_that_was_left_behind_never_takes_a_front_back` and `the_status_fails_while_no_front_serves_wallets`.
