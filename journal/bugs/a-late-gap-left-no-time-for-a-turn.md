# Payments whose gap was filled late were refused as heavy

- **Topic:** Rules of the chain

**Found by** a model that tested the core from outside, from a lead that an earlier one had read in the code.

**How it showed.** 64,000 plain payments waited for eight wallets' first nonces, which came after 28.9 s of the 30 s allowed. 16,006 ran. Six got `deferred_too_long`, and the rest fell with them.

**The cause.** Releasing so many spent the budget, so the next payment was deferred. Its wait for a turn was counted from its arrival, so it timed out before the next cut could serve it.
This is the third bug of this kind. The earlier fixes covered a heavy filler and a full block, and both needed no state, so we had not thought of a case that does.

**The fix.** Under protocol version 5, when a sender's turn begins with a transaction that had been queued, the chain notes the time, and the wait counts from then. Doubling every wait would have needed no state, but would have delayed each refusal in a flood.

**The test** is `what_is_deferred_once_its_gap_is_filled_has_a_whole_wait_for_its_turn`.

**The cost.** Such a transaction can wait for twice `carryMs`, and checkpoints have one more kind of entry.
