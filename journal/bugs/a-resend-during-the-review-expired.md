# A final payment expired when it was sent again during the review

- **Topic:** Restores and recoveries

**Found by** a model that recorded a load, in three runs of three.

A restore undid a final payment. Its wallet saw the new recovery number and a `null` status, and sent the bytes again at once, as the manual says. No block opens during a review, so on a chain with deadlines the payment expired, and those bytes could never run.

Sparing what comes during a review would make payments hours after their acceptance, on a chain that promises seconds. So an rpc node now answers a new send with `overloaded` while Harrowgate's heartbeat shows a review. Wallets already repeat the same bytes after that. Copies and rejections are still answered.

**Cost.** Such a chain accepts nothing during a review. A node that has not yet heard of the recovery still accepts a send, which then expires.

**What is left.** If deadlines were first turned on in the lost period, the heartbeat shows no limit, so the node takes the send, and the fence expires it. A model that tested this fix found that, and the fence made it new.
Either the heartbeat must show that a fence is coming, or the fence must lie at [the log's report](../a-recovery-refuses-what-it-cannot-prove.md#the-steps-that-remain), before the review's sends.

**Test.** `a_final_payment_that_is_sent_again_during_the_review_is_in_doubt_and_runs_afterwards`.
