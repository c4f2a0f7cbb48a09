# Hosts that were given up for a restore woke as a second chain

- **Topic:** Restores and recoveries

**Found by** a model that tested the operator's tools from outside.

**How it showed.** Two hosts of three hung, and were removed with `init --lost` for a restore. They woke with their old topology, and went on finalizing with no alarm. One withdrawal ID settled on both chains.

**Cause.** A replica learnt of a later generation only when a newer replica called it, and nobody calls a node that has left the topology. Its own calls were refused as a stranger's, which told it nothing.

**Fix.** Twice a second each replica asks every replica of both groups for its lineage, the one call that a node outside the topology may make. It raises `superseded` at a later generation of its
chain. A voter also raises it if a replica of its group has been forced on past its log and no longer lists it.

**Tests.** `given_up::a_majority_that_was_given_up_stops_when_it_returns_with_its_old_topology`, and `lineage::tests`.

**Cost.** Two small calls a second between each pair of replicas. A removed node can read the group's identity and its last entry's number.

**Left.** The old hosts can serve until the first answer arrives, and for as long as they reach no surviving replica. Nothing on them can tell that from a partition, so the manual says to fence them.
