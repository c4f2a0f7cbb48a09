# A held send said "accepted" after a recovery had lost it

- **Topic:** Restores and recoveries

**Found by** a model that tested forced recoveries from outside.

**How it showed.** `eth_sendRawTransactionSync` was held while the log was forced on from a replica that lacked its transaction. When its time was up it still said "is accepted ... do not pay again", and the transaction stayed `null` for good.
[An earlier fix](an-undone-outcome-under-the-new-recovery-number.md) only gave that reply the old recovery number, in a header that a WebSocket does not have.

**Cause.** The reply repeated what had been true up to 55 s before. An rpc node that had found the loss by itself, and raised its alarm, did the same.

**Fix.** Each answer to a send, held or not, is checked just before it leaves. It becomes a doubt if the node has heard of a recovery since the answer was true, has an alarm, or has nobody to judge sends. The wallet then sends the same bytes again, which is always safe.

**Test.** `a_synchronous_send_that_is_held_through_a_loss_in_the_log_is_in_doubt`, at a front and at an rpc node.

**Cost.** A send that outlasts a recovery is in doubt even if nothing was lost. So was one whose hold ended at a front that had lost every rpc node, until [a later fix](a-front-doubted-a-whole-held-request.md).
