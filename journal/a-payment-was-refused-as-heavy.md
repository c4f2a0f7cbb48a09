# A plain payment was refused as heavy

**Found by** a model that tested the project's own arguments from outside.

**How it showed.** On an idle chain, a payment waited 29 s for the nonce before it. A call with four authorizations filled the gap, was deferred to the next cut, and ran. The payment was refused in the same block, as "deferred as heavy".

**Cause.** A queued transaction's time counted from its own acceptance, even once it waited only for its sender's turn. The message also blamed the payment itself.

**Fix.** Under protocol version 5, a transaction with no gap waits for as long as its sender's next one, if that came later. The message now says "this or an earlier transaction".
Skipping such transactions at every record was dropped, since a flood could have made each record walk 131,072 of them. Stopping at the first was dropped too, since one wallet could then have doubled everybody's timeout. So a record stops at the first, and a cut walks past them.

**Test.** `a_payment_whose_gap_is_filled_in_time_by_a_heavy_call_runs_after_it`.

**What it costs.** Such a transaction can wait twice `carryMs`, and meanwhile others can time out one block interval late.
