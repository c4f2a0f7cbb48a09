# The quota turned away the transfer that is always taken

- **Topic:** Wallets

**Found by** reading the code, and shown by a model that tested wallets from outside.

**How it showed.** A sender's queued transactions filled its quota while they waited for one missing nonce. A plain transfer at that nonce got `sender_quota`, so all of them had to end in `nonce_gap`.

**Cause.** Only the backoff knew the exception for a transfer that cannot be refused. The quota was checked before it.

**Fix.** A funded transfer with 21,000 gas passes the quota if its nonce is the sender's next, both in the last sealed block and in the pending one. So a sender gains about one such transaction a block.

**Test.** `a_plain_transfer_at_the_next_nonce_is_taken_past_the_quota`.
