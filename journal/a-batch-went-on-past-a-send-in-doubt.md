# A batch went on past a send that it had left in doubt

**Found by** a model that tried to break [the fix for batches](a-batch-ran-out-of-order.md) from outside.

**How it showed.** A batch funded wallets and spent from them in turn, over 64 times. Later payments were finally refused, although one by one they would have been made.

**Cause.** When a batch ran out of waits for funds, only the sends that still needed one became "in doubt". Those behind them were appended, and ran without what they depended on. The limit had been added as a bound on work, with no thought for the order.

**Fix.** The last round is no longer special. No send passes an undecided one, and if a wave ends with any, all later sends of the batch are in doubt too. A resend goes on from there.

**Test.** `a_batch_that_runs_out_of_waits_for_funds_adds_nothing_more_and_a_resend_goes_on`.

**Cost.** A batch in which over 64 unfunded sends lie among good ones needs a resend for each 64, also if their funds never come. And a node that cannot read the log to its end puts the rest of a batch in doubt behind a send that needs that.
