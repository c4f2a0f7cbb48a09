# A standby that was cut off from Harrowgate cancelled every proof

- **Topic:** Links and followers

**Found by** a model that tested builders from outside, with faults at random. Release 0.2.0 has it too.

**How it showed.** The hold list lapsed, and the same blocks were built again. A standby lost Harrowgate between the two. The head then stood still until that standby was killed, while provers started and cancelled hundreds of proofs.

**Cause.** A builder remembers lost blocks, so as to cancel orders for them that the log announces late. Only sealing the block again ended that, and this builder never did. It cancelled each of the lead's orders, for ever.

**Fix.** A builder cancels a job only if it began before the builder closed its block, or within 2 s after. That goes for proved blocks too, whose proof a cut-off builder may be alone in having.
Sending no cancellation while Harrowgate is silent would have missed a feed that is only far behind.

**Test.** `a_standby_that_hears_of_a_lapse_but_not_of_the_rebuilt_blocks_lets_them_be_proved`, in the simulation. Three earlier forms of it passed without the fix.
With the provers down, the rebuilt blocks shared a job that a new block named. With the leg in the first block, no rebuilt block kept its hash.

**Cost.** An order for a lost block that is over 2 s late keeps its prover for one proof's time.

Provers still obeyed every builder, so a hostile one could do this on purpose. [The fix for that](a-hostile-builder-cancelled-every-proof.md) has replaced the rule of 2 s, and the test is unchanged.
