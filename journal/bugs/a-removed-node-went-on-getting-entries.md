# A removed ledger went on getting entries, and an expired certificate opened connections

- **Topic:** The archive and history

**Found by** two models that tested maintenance and certificates from outside.

**How it showed.** A newcomer that `init` had removed had a bank's command from 20 s later on its disk. An rpc node whose certificate had expired during a cut connected again afterwards.

**Cause.** Both were checks that were made once. Only the serving end of a connection watched the topology, and the leader is the one that dials. A resumed TLS session shows no certificate.

**Fix.** A dialled connection ends when the topology drops or moves its peer. The leader drops a joining member that its topology lacks. Nodes neither offer nor use resumption between themselves.

**Tests.** In `crates/net`, `a_node_taken_out_of_the_topology_is_called_no_more` and `every_connection_checks_the_certificates_afresh`. In `crates/raft`, `a_newcomer_that_leaves_the_topology_leaves_the_group`.

**Cost.** Every connection between nodes takes a full handshake.
