# A batch rejected a wallet that it had just funded

- **Topic:** Wallets
- **Overturned by:** [a-batch-is-judged-in-order](../a-batch-is-judged-in-order.md)

**Found by** a model that tried to break [the fix for gaps in batches](a-full-log-left-gaps-in-a-batch.md), which had caused it.

**How it showed.** A batch had a rival for a pending nonce, that sender's next nonce, which funded a new wallet, and that wallet's payment. The funding got its hash, and the payment got `insufficient_funds`. Release 0.4.0 does the same to the last of a chain of new wallets that fund each other.

**Cause.** The funding waited for the rival to be judged, and the payment was judged together with the rival.

**Fix.** A rejection for funds is taken back if it follows a send that is yet to be appended, and is judged again afterwards. After eight such rounds it is in doubt. A send that may be rejected also waits for all earlier waves of its batch.

**Test.** `a_batch_rejects_no_wallet_that_its_earlier_sends_have_funded`.

**What it costs.** A batch with such a send takes further round trips to the log.

The same tester read that the gate took a wait for the report of a lost order for an overload, if the last lost block had ended. It now counts as a wait for Harrowgate. That has no test.
