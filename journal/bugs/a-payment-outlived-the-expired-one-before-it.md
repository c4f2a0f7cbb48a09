# A payment outlived the expired one before it

- **Topic:** Rules of the chain

**Found by** a model that tested deadlines. It showed in 2 of 2 runs.

**How it showed.** While the builders were down, a wallet sent nonce 0, and 17 s later nonce 1. The first expired. The second stayed queued, and was paid once the wallet signed anything else for nonce 0. The manual says that it falls with the first, so a payer could pay twice.

**Cause.** A refusal blocked the sender's higher nonces only until the log's next cut, by when a wallet has usually heard of it. An expiry is executed a whole time to settle after its place in the log, so the later payment lay some cuts further on.

**Fix.** From protocol version 7, on a chain with deadlines, an early nonce is refused if the nonce before it is free and has more tombstones than its own (`Fork::RefusedNonceBlocks`). A wallet that has heard of the refusals signs those nonces again, so the counts tell its new payments from
an old one with no clock and no new state. A transaction that expires in the queue also takes the later ones with it, even if it waited behind a gap.

**A first fix was wrong twice,** as a model that tested it found. It refused every early nonce while the sender's next one had a tombstone. After 30 payments had expired, a wallet signed them again and sent them at once. Each swap refused all the rest, so a round paid two or three, and 14 were unpaid after six rounds.
It also missed a payment behind one that had expired while it waited for a gap.

| Other option | Why not |
| --- | --- |
| Block all that was accepted before the cut-off was named. | A block does not know that time, and sends also come while the backlog executes. |
| Do so only after an expiry. | A tombstone has no reason, and its format is hashed and stored. |

**Tests.** `a_payment_that_is_some_cuts_behind_an_expired_one_falls_with_it`, `a_payment_falls_with_one_that_expires_behind_a_gap` and `payments_that_expired_together_can_be_signed_again_in_any_order`.

**Cost.** On such a chain, a new payment that overtakes the second attempt at the nonce before it is refused with `earlier_transaction_refused`, where it was queued.
The counts can miss a payment whose own nonce had been refused more often before, or whose sender has lost tombstones to the cap.

**What is left,** by two more models that tested it. A copy that reaches the log after its `acceptBefore` leaves a tombstone too, so it gets the next nonce refused if that arrives early, though it should disturb nobody. By reading, so does `refused_before`.
And once, a nonce that had arrived before its predecessor stayed queued when that fell, and was paid later. A tombstone that says whether it binds later nonces would end the first.
