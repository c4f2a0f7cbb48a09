# A resend was in doubt at every front

- **Topic:** Wallets

**Found by** a model that tested fronts and stock clients from outside.

**How it showed.** One of two rpc nodes lost its mount of the archive. Half of the wallets that resent an old payment got `in doubt` at every front for as long as that lasted, and half of the connections got no old receipt.

**Cause.** Every front gives a sender to the same node, and failed over only on silence. A read went on only to a fitter node, and fitness says nothing of a disk or an archive.

**Fix.** Reads and sends share one rule, `Nodes::another`: what a node cannot tell goes to the others that are as fit. So does a read that met damage.

**Cost.** A question that no node can answer is put to each. That stops after 4 s, and skips nodes that do not hear the log, so that clients still hear in time during an outage.

**Tests.** `what_one_rpc_node_cannot_read_in_its_archive_is_put_to_another`.
