# A review's blockings spilled past the first new block

- **Topic:** Restores and recoveries

**Found by** the model that wrote [the review](blocks-ran-during-a-review.md), by reading. The manual gave it as a limit.

**How it showed.** With over 1,024 wallets to block again after a restore, the rest were free in the first new block. That block takes every transaction which waited through the review.

**Cause.** One amendment took 1,024 wallets, to keep manifests small.

**Fix,** in protocol version 5. During a review it takes as many as can be blocked at all.

**Test.** `the_first_new_block_takes_every_blocking`.

**What it costs.** By arithmetic that one manifest grows by 22 bytes a wallet, up to 22 MB. No chain has been run near that size.
