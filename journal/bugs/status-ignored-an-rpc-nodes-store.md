# `status` passed while an rpc node could not use the second store

- **Topic:** The operator's tools and the manual

**Found by** a model that tested the operator's tools from outside.

**How it showed.** It printed that the node could not archive its history, and exited with 0.

**The cause.** That sentence was shown, but was not among the failures, since its key also carries a note about a node that is only catching up.

**The fix.** An rpc node reports `historyFailing` while any job on its history fails, and that fails the check.

**The tests.** `status_fails_while_an_rpc_node_cannot_use_the_second_store`.

**The cost.** `status` fails from one failed upload until the next try succeeds.
