# With provers short, a transaction sees a time after its acceptance

**Found by** a model that read the code. [The rule for a block's time](block-timestamps.md) had admitted it as a cost. **It is still open.**

**How it shows.** With one prover, a transaction that is accepted at the start of a block sees a `block.timestamp` up to one proof's time later. A time lock opens for it, although it was sent too early.

**Cause.** Blocks grow as long as a proof takes, and a block is dated one interval before its end.

**Why no rule ends it.** Each block has one proof and one timestamp. With one prover and 20 s proofs, blocks must span 20 s on average, or the wait grows without bound. Two transactions
of one block can then be accepted 20 s apart. Whatever its timestamp, one of them is at least 10 s from it, so the time is either stale or ahead. Stale time lets an expired permission through,
and the chain promises that it does not. One proof for several blocks would end both, but that is another contract with the provers and with Harrowgate.

**What limits the harm.** A block that is not full ends only when the log's time has passed its end. So the early transaction is not final before the time that it saw, as on Ethereum,
where it would have waited for a later slot. With [enough provers](../docs/deployment.md#sizing) the lead is gone.

**Test.** `with_provers_short_no_transaction_sees_a_time_far_past_its_acceptance`, in the simulation, is expected to fail.
