# Blocks ran during a review

- **Topic:** Restores and recoveries

**Found by** a model that tested restores of release 0.4.0 from outside.

**How it showed.** A wallet that had been blocked after the backup kept resending a payment. It was final before an operator who followed the manual could block the wallet again.
And a stranger resent a refused withdrawal, which settled at `reopen` on an allocation that its bank had revoked, and was not allowed to revoke again.

**The cause.** A review stopped only legs, and it stopped every write of a bank's, even those that take consent back.

**The fix.** No replica extends the hold list during a review, so no block opens, and whatever is decided holds from the first new one. That is no replicated rule, so it needs no activation.
Under protocol version 5 a bank can revoke, reduce, cancel a deposit and withdraw an acceptance, and blockings are [carried over](a-restore-revived-leaked-tokens.md) from the archive.

Turning sends away during the review was considered. A stranger would only send a moment later.

**What is left.** The lost blocks' tombstones are not carried over, so refused bytes can run if their cause is gone too. Only execution of the lost blocks gives those tombstones,
and every follower would need them from a new form of amendment. With no record at all, a stranger's copy of signed bytes cannot be told from the wallet's own. A wallet that has given a payment up should spend its nonce.

**The tests** are `what_a_review_decides_holds_from_the_first_new_block` and `a_bank_can_take_back_its_consent_and_its_token_but_give_nothing`. The refusals were [carried over later](refused-transactions-ran-after-a-restore.md).

**The cost.** No payment becomes final during a review, even one with no leg.
