# A plain payment was refused as heavy

- **Topic:** Rules of the chain

**Found by** a model that tested the project's own arguments from outside.

**How it showed.** On an idle chain, a payment waited 29 s for the nonce before it. A call with four authorizations filled the gap, was deferred to the next cut, and ran. The payment was refused in the same block, as "deferred as heavy".

**Cause.** A queued transaction's time counted from its own acceptance, even once it waited only for its sender's turn. The message also blamed the payment itself.

**Fix.** Under protocol version 5, a transaction with no gap waits for as long as its sender's next one, if that came later. The message now says "this or an earlier transaction".
Skipping such transactions at every record was dropped, since a flood could have made each record walk 131,072 of them. Stopping at the first was dropped too, since one wallet could then have doubled everybody's timeout. So a record stops at the first, and a cut walks past them.

**Test.** `a_payment_whose_gap_is_filled_in_time_by_a_heavy_call_runs_after_it`.

**What it costs.** Such a transaction can wait twice `carryMs`, and meanwhile others can time out one block interval late.

## The first fix was not enough

A model that tried to break it filled the gap with a call of 15 million gas. That spent the cut's whole budget, so the payment inherited its sender's turn, had no filler left to spare it, and timed out.
Remembering when each gap was filled would have needed new state. Instead, a transaction that had waited for a deferred one to arrive is now released straight after it, like any whose nonce is reached.

`a_payment_outlives_a_call_that_fills_its_gap_and_spends_the_whole_budget` was expected to fail, and passes. The cost is that a heavy call in that position is tried for 200 µs, and goes to the back of its queue.

## Nor was the second

A model that tested the core from outside needed no heavy call at all. With a low `blockGas`, 5,000 payments were released at the last moment, and about 2,000 timed out while they waited for room in a block.
A transaction with no gap whose sender is not deferred now never times out. Those run first in each block, so the queue's size bounds their wait. The test is `payments_whose_gap_is_filled_in_time_wait_for_room_in_a_block`.
