# Honest builders proved part of a backlog twice

This bug is still open, and no fix has been tried. It costs only time.

**Found by** a model that tried to break [the claims for every waiting block](a-hostile-builder-cancelled-every-proof.md#proving-only-some-blocks). It saw duplicates before that change too, and could not say whether they had become worse.

**How it showed.** The load needed three quarters of four provers' gas, and all were down for 25 s. Afterwards two provers sometimes started the same job while later blocks had none.
The longest wait was 52 to 72 s with several builders, against 51 to 53 s with one. The backlog shrank again in each long run.

**Likely cause.** A builder claims every late block that has no order of its own, even if a prover has just started it for another builder. Provers come free together, so two claims for one job are served at different ones.
Leaving such blocks out of a claim is no fix, since a hostile builder could then keep them out for ever.

**Test.** `builders_that_work_off_a_backlog_of_full_jobs_prove_no_block_twice` is expected to fail. It takes 36 proofs for 30 blocks, where one builder takes 30.
