# The check of order excused too much

- **Topic:** Wallets

**Found by** a model that read the changed tests as a second reader.

**How it showed.** A transaction that waited for a retry in a lost block keeps its late place in the rebuilt one, which is not its place by arrival. The independent check failed for that, and was given an excuse that was wider than the case.

**Cause.** The excuse asked only whether the block had anybody's late place, and whether the sender had any lower nonce refused there as used. The transaction could then run anywhere up to the retry. If the retry's reply was lost, it and all its sender's later ones could run anywhere at all.

**Fix.** The product is right, since the promise is that a lost block is not reordered. The check now allows a transaction two places and nothing between them: that of its arrival, and that of the retry. For the second, the record must show all of this:

- A node was refusing the first attempt, which was included in the end, and the retry was refused as `nonce_used` in the transaction's block.
- A kept order has a place in that block which no other transaction has used. Its two positions fit the transaction's own send, and lie far enough apart for everything that was accepted between that and the retry.
- Everything that was ready before the retry was sent ran first, and nothing that was sent after the retry was accepted.

A retry with no reply counts as accepted when its block committed. The sender's later transactions are excused only for what ran before the late one.

**What is not exact.** No API gives a hash's position in the log, and cuts, provers' records and copies take positions that no client sees. So the check bounds the position. In two real records, every place was given to the position 30 before or after its own, and that always failed. A move of 10 failed in two of four tries.

**Tests.** `tests/independent/blackbox/checks/test_late_places.py` has a small true record and its doctored copies. The scenario `lost-retries` brings the case about on real processes. Two of its records, with seven such transactions, pass, and both fail once the kept orders are taken out. The old excuse passed six of the fifteen doctored records.

**Cost.** None for the product.
