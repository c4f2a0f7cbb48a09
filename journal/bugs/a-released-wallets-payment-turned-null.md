# A bank was told that a released wallet's payment did not exist

- **Topic:** Wallets

**Found by** a model that tested a private chain from outside.

**How it showed.** A bank saw a withdrawal as `finalized` and `settled`, and released the wallet. Both statuses then became `null`, and the client package threw `NotAccepted`. Our test showed the same for a revoked bank and a revoked auditor. A subscription to the hash of an open payment went silent.

**Cause.** `null` stood for both "none exists" and "none that you see", and nothing recorded what a caller had once been able to see.

**Fix.** The contract of rights records when a bank lost a wallet, and when a right was revoked. A transaction from before then, or from the next hour, gets `forbidden`, and ends a subscription to its hash. [The options](../when-a-private-chain-says-null.md) explain the hour.

**Test.** `whoever_has_lost_a_wallet_or_a_right_gets_no_null_for_what_it_can_have_seen`.

**Cost.** A release writes one more slot, for about 22,000 gas. For that hour a former bank that has a hash or an ID can tell that it exists. A private chain that an earlier build began keeps its contract, and so keeps the bug. No release has had one.
