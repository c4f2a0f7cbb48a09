# A copied store paid an unseen attempt again

- **Topic:** Wallets

**Found by** a model that reported that `firstNonce` did not guard a quick failover to a copy of the store. The test below then showed one way.

**How it showed.** A payer on a copy signed an ID at the nonce for which the old payer's attempt was still on its way. That attempt won, so the new payer signed again at the next nonce, and both paid.

**Cause.** A payer skipped its check of the previous nonce if it had signed for that nonce itself, whether or not its own attempt had taken it.

**Fix.** It always asks whose transaction has the previous nonce. That costs a status for each payment, with `firstNonce` only.

**What remains.** An old attempt that waits behind a free nonce shows at no node, and runs once the copy fills that gap. So the guide still says to wait until the old attempts have expired.

**Test.** "a copy of the store pays nothing again whose nonce an unseen attempt takes" in `tests/clients/stores.test.ts`.
