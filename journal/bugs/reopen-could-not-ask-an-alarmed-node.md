# `reopen` could not ask an rpc node that had an alarm

- **Topic:** Restores and recoveries

**Found by** a model that recorded clients through forced recoveries.

**How it showed.** After every forced recovery that undid a block, `reopen` called each rpc node silent. If the ledger was forced twice, or the alarm came before the review, a finally refused withdrawal then settled.

**Cause.** A node with an alarm keeps its ports closed, so the handler that [was written for it](refused-transactions-ran-after-a-restore.md) could never be reached. Only its one unasked report worked. The test emptied the nodes before it reopened, and nothing checked that a good review gives no warning.

**Fix.** An rpc node with an alarm takes calls from other nodes and the operator, as one that is starting does. Its role does not run, and its public port stays closed.

**Test.** `reopening_gets_the_report_of_an_rpc_node_that_has_an_alarm`.

**Cost.** Other nodes' calls to it fail after a handshake, and not at the connection.
