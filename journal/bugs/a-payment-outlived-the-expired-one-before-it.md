# A payment outlived the expired one before it

- **Topic:** Rules of the chain

**Found by** a model that tested deadlines. It showed in 2 of 2 runs.

**How it showed.** While the builders were down, a wallet sent nonce 0, and 17 s later nonce 1. The first expired. The second stayed queued, and was paid once the wallet signed anything else for nonce 0. The manual says that it falls with the first, so a payer could pay twice.

**Cause.** A refusal blocked the sender's higher nonces only until the log's next cut, by when a wallet has usually heard of it. An expiry is executed a whole time to settle after its place in the log, so the later payment lay some cuts further on.

**Fix.** From protocol version 7, on a chain with deadlines, an early nonce is refused whenever the sender's next nonce has a tombstone and no other transaction waits to take it (`Fork::RefusedNonceBlocks`). That needs no clock and no new state.

| Other option | Why not |
| --- | --- |
| Block all that was accepted before the cut-off was named. | A block does not know that time, and sends also come while the backlog executes. |
| Do so only after an expiry. | A tombstone has no reason, and its format is hashed and stored. |

**Test.** `a_payment_that_is_some_cuts_behind_an_expired_one_falls_with_it`.

**Cost.** On such a chain, a wallet that signs two nonces again after any refusal must send the lower first. If the higher reaches the log first, it is refused with `earlier_transaction_refused`, where it was queued.
