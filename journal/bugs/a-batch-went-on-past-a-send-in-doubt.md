# A batch went on past a send that it had left in doubt

- **Topic:** Wallets
- **Overturned by:** [a-batch-is-judged-in-order](../a-batch-is-judged-in-order.md)

**Found by** a model that tried to break [the fix for batches](a-batch-ran-out-of-order.md) from outside.

**How it showed.** A batch funded wallets and spent from them in turn, over 64 times. Later payments were finally refused, although one by one they would have been made.

**Cause.** When a batch ran out of waits for funds, only the sends that still needed one became "in doubt". Those behind them were appended, and ran without what they depended on. The limit had been added as a bound on work, with no thought for the order.

**Fix.** The last round is no longer special. No send passes an undecided one, and if a wave ends with any, all later sends of the batch are in doubt too. A resend goes on from there.

**Test.** `a_batch_that_runs_out_of_waits_for_funds_adds_nothing_more_and_a_resend_goes_on`.

**Cost.** A batch in which over 64 unfunded sends lie among good ones needs a resend for each 64, also if their funds never come. And a node that cannot read the log to its end puts the rest of a batch in doubt behind a send that needs that.

## The first fix left out other doubts

We had let a batch go on past a send that was in doubt for any other reason, since single calls would. A model that tried the change paused the log for 5.5 s: one sender's first 64 sends were in doubt, and its next 436 got hashes and ended as `nonce_gap`. A wallet that the batch funded was rejected for funds. A client that sends one by one can stop at a doubt, and one that sends a batch cannot.

Now any doubt about an unspent nonce stops the batch, also between the calls into which a large append is split. The test is `nothing_that_follows_a_send_in_doubt_is_taken_or_rejected_for_funds`. The cost is more sends in doubt during a fault, other batches' too if they share that append.
