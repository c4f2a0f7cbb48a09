# A reused nonce held up its batch

- **Topic:** Admission and load

**Found by** a model that cut off the leaders' site on 20 machines.

Wallets that gave up a shed send signed its nonce again, though another copy had been accepted. With 1 to 3% of such sends, batches took 1 to 4 s while an append took 0.12 to 0.25 s.

**The cause.** Only a nonce that a sealed block had spent was known to hold back nothing. For one that the pending block had spent, the rest of the batch waited for the log's end, execution, Harrowgate's head and a fence.

**The fix.** Such a send holds back nothing either. Its own rejection is confirmed as before, so the batch's answer still waits for that, but its other sends are in the log meanwhile.

**Test.** `a_send_whose_nonce_the_pending_block_has_spent_holds_back_nothing`.
