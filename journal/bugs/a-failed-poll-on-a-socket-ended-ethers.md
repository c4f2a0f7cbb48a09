# A failed poll on a WebSocket ended ethers' process

- **Topic:** Wallets

**Found by** a model that audited the limits, by reading. A test on real processes then showed it.

**How it showed.** A stock ethers wallet waited for a receipt on a WebSocket, at a node that was behind. The node answered -32002, and an unhandled rejection ended the process.

**Cause.** ethers subscribes and polls outside any promise that its caller holds. Over HTTP the node has it repeat the request, with status 429, and a WebSocket has no such thing.

**Fix.** For ethers on a WebSocket, the node repeats a call for a receipt, for the head's number or for a subscription once a second, until it can answer. ethers times no call there.

**Test.** "ethers outlives that node's lag on a WebSocket" in `tests/clients/cut-off.test.ts`, which replaces the expected failure.

**Cost.** A program's own such call waits too, where it threw. The error still comes if the node stops, or has no room for another held call.
