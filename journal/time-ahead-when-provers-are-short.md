# With provers short, a transaction saw a time after its acceptance

**Found by** a model that read the code. [The rule for a block's time](block-timestamps.md) had admitted it as a cost.

**How it showed.** With one prover, a transaction that was accepted at the start of a block saw a `block.timestamp` up to one proof's time later. A time lock opened for it, although it was sent too early.

**Cause.** Blocks grew as long as a proof takes, and a block is dated one interval before its end. With one prover and 20 s proofs, and a job for each block, blocks must span 20 s. No timestamp is then near all of a block's transactions.

**Fix.** A block always ends at the next cut, and the job grows instead: neighbouring blocks that have waited for a prover [share one](../docs/architecture.md#provers). It holds at most one block's limit of gas, so it is no more work than the long block was.
We had ruled this out as a new contract with Harrowgate. It is none, since the prover gives a proof for each block, and they commit one by one as before.
Only the order to a prover changed, and one kind of record in the log, which tells other builders what a job covers. The builder's guess at when a prover will be free has gone.

Full blocks, which each take a second, could also put the time a finality time ahead. The next block now opens only once the log's clock has reached its parent's timestamp.

**What remains.** A transaction that has had to wait, in the queue or through an outage, sees the time at which it ran. That time has come, as for one that waits in Ethereum's mempool.
A hostile builder can still name an end up to one finality time and 5 s ahead, and `a_hostile_builder_cannot_date_a_block_ahead` is expected to fail. Unless that block fills, it is sealed only when its time has come, so its
transactions fare as if they had waited. Harrowgate cannot see the log's clock, so it must allow some lead. Honest builders now need only an interval and the clocks' skew, but a tighter limit would leave those seconds,
and would delay the blocks of a chain whose clocks are further apart. We did not try it.

**Tests.** `with_provers_short_no_transaction_sees_a_time_far_past_its_acceptance`, in the simulation, was expected to fail and passes unchanged. Two tests there demanded that blocks grow. They now demand that no prover
idles beside a waiting block, that no block is long or ahead, and that the queue is bounded. That last test caught a mistake in the first attempt: each unanswered order to a paused prover made room for more blocks.

**Cost.** With provers short there are as many blocks and commits as with enough, where there were fewer. After every prover has been away for 64 intervals, nothing new is executed until one returns.
