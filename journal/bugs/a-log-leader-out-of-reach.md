# A log leader that only the rpc nodes could not reach stopped every send

- **Topic:** Links and followers

**Found by** a model that ran faults against a cluster from outside.

**How it showed.** 30 of 30 sends were in doubt, from 5 to 35 s into the cut. Every node was ready, and `kestrel status` said nothing.

**Cause.** Only the leader served an append, and the other replicas kept pointing to it. The rpc nodes read their feeds from followers, so the log looked reachable. Provers' and verifiers' records had the same fault.

**Fix.** A node that has heard nothing from the leader for 750 ms since it called asks another replica as a last resort, and that one passes the write on. It does so once, because the log takes a repeated
append again: a retry that the caller could not see might land after the caller had answered `busy`. The reply carries the leader's clock, on which a send's deadline rests. The node knocks at the leader
meanwhile, and goes back to it at the first byte. Its `/status` lists the leader under `outOfReach`, and `kestrel status` prints that.

Passing on every append was rejected, since each hedge against a slow leader would then be a second copy in the log.

**Tests.** `a_leader_out_of_reach_is_named_and_called_through_another_replica_until_it_is_back`, and on processes `sends_and_proofs_pass_a_log_leader_that_their_nodes_cannot_reach_and_status_names_it`.

**Cost.** The first sends after such a cut wait 750 ms or more, and later ones take one more hop.
