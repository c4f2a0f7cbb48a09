# A passing doubt failed the comparison of batches

- **Topic:** Wallets

**Found by** a model that ran the drill on a loaded machine.

**How it showed.** `batches_answer_as_single_calls` failed once: a status was -32002 alone, and `null` in a batch.

**Cause.** The run's record was not kept, so this is from reading. Both paths give `null` only after asking the log where it ends, and -32002 if that takes over 3 s, as in a slow election. The check asks at three different moments, and took a lawful doubt at one of them for a difference.

**Fix.** A comparison with an indefinite answer is made again, up to three times in all, and the last is checked as before. In the earlier ones, all definite answers must agree. So a path that keeps giving a doubt still fails.

**What it costs.** The check no longer reports a doubt that only one of the three has, if it then passes.
