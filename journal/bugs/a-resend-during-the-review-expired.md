# A final payment expired when it was sent again during the review

- **Topic:** Restores and recoveries

**Found by** a model that recorded a load, in three runs of three.

A restore undid a final payment. Its wallet saw the new recovery number and a `null` status, and sent the bytes again at once, as the manual says. No block opens during a review, so on a chain with deadlines the payment expired, and those bytes could never run.

Sparing what comes during a review would make payments hours after their acceptance, on a chain that promises seconds. So an rpc node now answers a new send with `overloaded` while Harrowgate's heartbeat shows a review. Wallets already repeat the same bytes after that. Copies and rejections are still answered.

**Cost.** Such a chain accepts nothing during a review. A node that has not yet heard of the recovery still accepts a send, which then expires.

**A second form.** If deadlines were first turned on in the lost period, the heartbeat shows no limit, so the node took the send, and the fence expired it. A model that tested this fix found that, and the fence had made it new.
With no limit the fence now lies where the review began, which is after the old hosts' lease has ended. Shedding sends on every chain would have worked too, but would cost each of them its sends during a review.

**A third form.** The manual has the officers redo the lost amendment during the review. The chain then had a limit when it reopened, so the fence moved up and expired the resend after all. A model that tested the second fix found that.
Keeping the fence in place would not do, since the new limit's own mark passes the resend in any long review. So Harrowgate refuses a first limit with `closed_for_review` until it has reopened.

**A fourth form** was a second recovery during the review, which moved the fence past the resend. [Every chain now sheds sends during a review](../a-recovery-refuses-what-it-cannot-prove.md#from-chains-with-deadlines-to-every-chain), which replaces the last two fixes.

**Tests.** `a_final_payment_that_is_sent_again_during_the_review_is_in_doubt_and_runs_afterwards`, and the ledger's tests in `granting`.
