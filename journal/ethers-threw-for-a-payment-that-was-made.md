# ethers threw for a payment that was made

**Found by** a model that tested stock clients from outside. The fix that made a cut-off node say "cannot tell" had brought it in.

**How it showed.** An rpc node lost Harrowgate for 5 s. `sendTransaction` threw -32002 "ask another", 4 and 3 times in two runs, though each payee was paid. A caller who followed that advice took the next nonce, and paid twice.
The Python example's wait also ended on that error, for a withdrawal that then settled.

**Cause.** ethers puts `eth_blockNumber` in one batch with every send, and throws if either fails. The node failed the read and accepted the send.

**Fix.** In a request that holds a send, `eth_blockNumber` gives the node's last head, marked stale. The example goes on waiting after any error of the node.

**Rejected.** Turning sends away at such a node breaks the promise that being the only slow node never makes it say `busy`. Giving every `eth_blockNumber` an old head brings back old answers that stock clients take for true.

**Tests.** `a_node_that_alone_has_lost_harrowgate_is_not_ready_and_cannot_tell` has the batch, and `test_the_examples_wait_outlasts_a_node_that_cannot_tell_or_is_down` the wait.

**Cost.** This is the one call that a batch answers differently than it would alone. Over a WebSocket, with batching off, or within 250 ms of a poll of its own, ethers reads the head in another request, and can still throw.
No node can mend that, since a lost connection does the same, so the examples' page says to keep the nonce.
