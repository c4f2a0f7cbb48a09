# Silent connections could use up a node's descriptors

- **Topic:** Admission and load

**Found by** a model that read the code.

**How it showed.** In a test with 256 descriptors, 160 connections that sent nothing to the port between nodes left the process unable to open a socket or a file.

**Cause.** The port had one cap, of 16,384 connections, whatever the process's limit. Connections with no certificate counted towards it beside the cluster's own.

**Fix.** Handshakes have their own cap: an eighth of the descriptors, from 16 to 4,096. Past it, the address that has most loses its oldest, so a newcomer always gets its turn.

**Test.** `silent_strangers_leave_a_node_its_descriptors_and_its_callers` in `crates/net/tests/strangers.rs`.

**Cost.** When more nodes than that connect at one moment, some must connect again. A flood of handshakes still takes CPU, so the port belongs inside the operator's network.
