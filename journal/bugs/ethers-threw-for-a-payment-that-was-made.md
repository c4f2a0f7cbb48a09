# ethers threw for a payment that was made

- **Topic:** Wallets

**Found by** a model that tested stock clients from outside. The fix that made a cut-off node say "cannot tell" had brought it in.

**How it showed.** An rpc node lost Harrowgate for 5 s. `sendTransaction` threw -32002 "ask another", 4 and 3 times in two runs, though each payee was paid. A caller who followed that advice took the next nonce, and paid twice.
The Python example's wait also ended on that error, for a withdrawal that then settled.

**Cause.** ethers puts `eth_blockNumber` in one batch with every send, and throws if either fails. The node failed the read and accepted the send.

**Fix.** In a request that holds a send, `eth_blockNumber` gives the node's last head, marked stale. The example goes on waiting after any error of the node.

**Rejected.** Turning sends away at such a node breaks the promise that being the only slow node never makes it say `busy`. Giving every `eth_blockNumber` an old head brings back old answers that stock clients take for true.

**Tests.** `a_node_that_alone_has_lost_harrowgate_is_not_ready_and_cannot_tell` has the batch, and `test_the_examples_wait_outlasts_a_node_that_cannot_tell_or_is_down` the wait.

**Cost.** This is the one call that a batch answers differently than it would alone.

## What that left: a read of the head in a request of its own

Over a WebSocket, with batching off, or within 250 ms of a poll of its own, ethers reads the head in another request, and can still throw for a payment that is made. Both answers are true: the send gets its hash, and the read says that the node cannot tell.

**Tried: give the true head.** A node that reaches the log could fetch the head's number through it. We tried the effect on a devnet, with a proxy that passed `eth_blockNumber` to a healthy node and all else to the one that was cut off.
ethers 6.17 ran with `batchMaxCount: 1`, twice each way.

| `eth_blockNumber` at the node that is cut off | `broadcastTransaction` | A program that listens for a hash with `provider.on` |
| --- | --- | --- |
| -32002, as now | Threw, and the payment was made | Outlasted the cut |
| The true head | Gave the hash | Exited with 1, on an error that it cannot catch |

ethers ignores a failed poll of the head, but not a failure of the reads that a new head starts. So the error is what keeps such programs alive, and the change was not made.

**Why no fix is whole.** Behind a balancer, the read can go to a node that reaches nobody, and the send to a healthy one. The first cannot know the head, and sees the same request as from any client that polls.
It can only give an old number, which ethers takes for current, or fail. The second has no reason to refuse the payment. Matching a read with a send on the same socket would cover only that socket, and would give it an old number with no stale mark.
A connection that is lost after the send has the same effect on ethers, so its caller must [keep the nonce](../../examples/README.md#paying-once) in any case.

`the_head_that_ethers_reads_apart_from_its_send_does_not_fail_at_a_node_that_is_cut_off` was expected to fail until [the node learnt to hold that read](../the-head-beside-a-send.md).
