# After a restore, a revert took its sender's later final payments with it

- **Topic:** Restores and recoveries

**Found by** a model that reviewed [the first fix for reverts](a-revert-succeeded-after-a-restore.md).

**How it showed.** A call had reverted, and its sender's next payments were final. After a restore the call would have succeeded, so it was refused. Its nonce stayed free, and the later payments were refused too.

**Cause.** A refusal was the only way that the rules had to stop a transaction.

**Fix.** The transaction is included as a failure, by [a stand-in](../a-caught-failure-after-a-restore.md#failing-without-a-refusal).
A review that began at version 6 also used to list each revert as a refusal, which outlasted the activation. Only a devnet that can reopen at version 5 does so now.

**Cost.** Such a transaction pays for about 21,000 gas, whatever it paid the first time.

**Tests.** `what_had_failed_or_caught_a_failure_pays_nobody_and_its_senders_next_payment_stands`, and `a_transaction_that_had_reverted_may_revert_again_but_not_succeed` on real processes.
