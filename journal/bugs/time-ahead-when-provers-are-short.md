# With provers short, a transaction saw a time after its acceptance

- **Topic:** Rules of the chain

**Found by** a model that read the code. [The rule for a block's time](../block-timestamps.md) had admitted it as a cost.

**How it showed.** With one prover, a transaction that was accepted at the start of a block saw a `block.timestamp` up to one proof's time later. A time lock opened for it, although it was sent too early.

**Cause.** Blocks grew as long as a proof takes, and a block is dated one interval before its end. With one prover and 20 s proofs, and a job for each block, blocks must span 20 s. No timestamp is then near all of a block's transactions.

**Fix.** A block always ends at the next cut, and the job grows instead: neighbouring blocks that have waited for a prover [share one](../../docs/architecture.md#provers). It holds at most one block's limit of gas, so it is no more work than the long block was.
We had ruled this out as a new contract with Harrowgate. It is none, since the prover gives a proof for each block, and they commit one by one as before.
Only the order to a prover changed, and one kind of record in the log, which tells other builders what a job covers. The builder's guess at when a prover will be free has gone.

Full blocks, which each take a second, could also put the time a finality time ahead. The next block now opens only once the log's clock has reached its parent's timestamp.

**What remains.** A transaction that has had to wait, in the queue or through an outage, sees the time at which it ran. That time has come, as for one that waits in Ethereum's mempool.

**Tests.** `with_provers_short_no_transaction_sees_a_time_far_past_its_acceptance`, in the simulation, was expected to fail and passes unchanged. Two tests there demanded that blocks grow. They now demand that no prover
idles beside a waiting block, that no block is long or ahead, and that the queue is bounded. That last test caught a mistake in the first attempt: each unanswered order to a paused prover made room for more blocks.

**Cost.** With provers short there are as many blocks and commits as with enough, where there were fewer. After every prover has been away for 64 intervals, nothing new is executed until one returns.

## A hostile builder could still do it

**How it showed.** Harrowgate allowed any end up to one finality time and 5 s ahead, and a block is dated from its end. `a_hostile_builder_cannot_date_a_block_ahead` was expected to fail.

**Cause.** The limit served two ends at once: it let the log's clock be ahead of Harrowgate's, and it let blocks be long. We had argued that any tighter one would delay a chain whose clocks differ.
But the question that opens a block has its first record's timestamp, which verifiers check. So Harrowgate does see the log's clock, and an honest block is long only when its end has passed.

**Fix.** From version 3 on, an end is at most the next cut after that timestamp or after Harrowgate's own time. Intervals from 1 s to under 2 s get one cut more, which honest builders use after full blocks.
A false timestamp gains a far end, but that block never commits, and its writer is barred. The end could have outlived it, if a freeze cut the list back before the objection, so kept ends must meet the rule too.

| Not chosen (argued) | Why |
| --- | --- |
| Date a block from its first record | A far end then gives later transactions a stale time, and expired permits work. |
| Let execution bound the end by the log's stamps | In the log, a block that was named far ahead looks just like one that was named late, after an outage. |
| End every block at the next cut | Slow commits would make a queue that only grows. |

**Tests.** That test now takes the farthest end that it can get, and passes. The simulation checks the rule at every end, and Harrowgate's `version_3` tests have its two bounds and the kept end.
`a_builder_that_names_every_end_far_adds_one_finality_time_and_the_skew` demanded the old delay, and gave way to `a_builder_that_names_every_end_far_adds_at_most_one_interval`.

**Cost.** While the log's clock is ahead of Harrowgate's, a long block ends that much sooner, and the rest of a backlog takes ordinary blocks.
While Harrowgate's is ahead of the log's, a hostile builder can date a block by Harrowgate's.
