# Fronts stayed in a drill

**Found by** a model that tested restores from outside.

**How it showed.** After a drill, a real restore on the same hosts was followed by every node but the fronts. No wallet was served, yet `kestrel status` passed, and called the chain a drill.

**Cause.** A drill has the highest generation. The followers' rule made an exception for it, and the fronts' copy did not. The status took the highest generation of any node, and ignored fronts.

**Fix.** Both use `Node::must_leave`. That alone would let an rpc node that is still in the drill pull a front back, so a front enters or leaves a drill only on the word of a ready node that hears Harrowgate. The status takes the generation from the ledger's leader, and fails while no front is ready.

**Cost.** None in speed or formats.

**Tests.** `a_front_follows_a_real_restore_that_takes_over_a_drills_hosts` and `the_status_fails_while_no_front_serves_wallets`.
