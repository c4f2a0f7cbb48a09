# Honest builders proved part of a backlog twice

- **Topic:** Rules of the chain

[The table of jobs](../a-table-of-jobs.md) ended this bug. Before that, five changes were tried and not kept.

**Found by** a model that tried to break [the claims for every waiting block](a-hostile-builder-cancelled-every-proof.md#proving-only-some-blocks). It saw duplicates before that change too, and could not say whether they had become worse.

**How it showed.** The load needed three quarters of four provers' gas, and all were down for 25 s. Afterwards two provers sometimes started the same job while later blocks had none.
The longest wait was 52 to 72 s with several builders, against 51 to 53 s with one. The backlog shrank again in each long run.

**Likely cause.** A builder claims every late block that has no order of its own, even if a prover has just started it for another builder. Provers come free together, so two claims for one job are served at different ones.
In a trace, the two orders for one job came 20 to 320 ms apart, and some were ordinary orders.

**Tried.** Each change ran in 24 simulations, with two or three builders, four or five provers, outages of 8 to 25 s and 42 s of load. The count is of the first 42 blocks of each, and includes any copies on spare provers.
All had [the attempt at a standby's stagger](a-standby-took-its-timeouts-for-distance.md) too, without which the first row is 139.

| Change | Blocks proved more than once | Against a hostile builder, where a wait may be 20.35 s |
| --- | --- | --- |
| None | 189 | |
| None, with one builder | 24 | |
| No claim while every prover has a job that is over half full and that this builder has joined | 173 | The tests pass. |
| A standby claims only one job | 119 | The tests pass. |
| Among the provers that it would ask anyway, a builder claims a job at the one that already runs it | 85 | The tests pass, but by our reading false jobs could keep moving the oldest block's claim to a later turn. |
| The same among all provers | 35 | A wait of 23.6 s |
| A claim leaves out blocks that any prover is working on | 40 | A wait of 55.6 s |

The last two pass the test below, but break the bound, and none ends the duplicates. Two builders can be served by two provers before the log has told either of the other's job.

**Test.** `builders_that_work_off_a_backlog_of_full_jobs_prove_no_block_twice` took 36 proofs for 30 blocks, and now takes one for each.
