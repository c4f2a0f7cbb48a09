# A long doubt excused any `nonce_gap`

- **Topic:** The operator's tools and the manual

**Found by** a model that reviewed the changes to the tests. No false refusal is known to have been hidden.

**How it showed.** The load generator counted a `nonce_gap` as explained if any lower nonce of the wallet had no answer for 30 s after the refused one was sent.
A late answer does not show that the log took that nonce late. So a chain that refused a transaction whose turn had come would have passed.

**Cause.** The classifier looked only at when answers came, and not at the blocks.

**Fix.** It now also needs all of these:

- The nonce in doubt is in the refusal's block or a later one.
- That nonce's block was cut 30 s or more after the refused one was sent, by the log's own clock.
- So was the refusal's block.

The older excuse, a lower nonce that was refused, had the same fault. Neither holds now if earlier blocks had used every lower nonce.

**What it still cannot tell.** A history does not say where a refusal lies among its block's transactions, so it cannot contradict one that is wrong only within its block.
An early `nonce_gap` from a full queue counts as unexplained, unless a lower nonce was refused.

**Tests.** `a_long_doubt_does_not_excuse_a_nonce_gap_that_the_blocks_contradict` and `a_refused_nonce_does_not_excuse_a_nonce_gap_once_an_earlier_block_has_used_it` in `crates/bench/src/report/refusals.rs`.
The history of `a_nonce_gap_is_explained_by_a_lower_nonce_that_stayed_in_doubt_for_the_queues_time` was itself a false refusal, with the lower nonce in an earlier block. That nonce is now in the refusal's block.
