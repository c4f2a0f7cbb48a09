# A quick devnet

**Problem.** A dapp's test suite starts a chain, and waits for each transaction. A model that tried the manual's flags for that got 29 processes, a start of 3 s, 400 ms for a payment and 0.93 idle cores. anvil takes 0.1 s, 7 ms and none.
The aim was 1 s, 50 ms and nearly no CPU, from the real roles, so that legs and refusals behave as they will in production.

All figures here are from three cores of a virtual machine at a load of 40 to 100, so they are rough.

| Step | A payment | Idle cores |
| --- | --- | --- |
| One node of each role, 10 ms blocks, instant proofs | 122 ms | 1.96 |
| The same with 2 s blocks, for the floor of the idle cost | | 0.25 |
| 20 ms blocks, with both changes below | 30 to 39 ms | 0.19 to 0.22 |

**Where the time went.** Both feeds to verifiers were paced at 50 ms or more, since a verifier has a whole proof's time. The pace is now at most a quarter of the block interval, which changes nothing at 200 ms or more.
A verifier also took turns every quarter of a proof, which here was a timer of 1 ms and 0.06 cores. With turns that short it now executes at once.

## Resting

Every interval has a block, and each costs about 17 ms of CPU in all. The log's leader therefore stops sending ticks while nothing is open, and sends one every 2 s. No rule changes, since to everybody else that is a short stall.

Two things nearly broke it:

- **A stall counts as one block interval of a queued transaction's wait.** With 20 ms blocks, a missing nonce would be refused after 50 minutes and not 30 s. The log does not know what is queued, so the rpc node asks it to keep cutting while any transaction is open.
- **A proof is a record in the log, and any record ends a block that is due.** So if a proof arrives later than the next cut, it makes another block, which needs a proof. At 10 ms that could go on for long. At 20 ms the proof usually comes first, and the chain comes to rest. A busy machine rests less.

We also weighed letting the builder name no end while idle. Reads of the pending state would then wait for the hold list. Holding proofs back at the log would have set off the builder's retries.

## What is left

The rest of the idle cost is timers of 10 to 100 ms in six processes: elections, failure detectors, heartbeats and reports. We left them alone, since they are what makes a real cluster fail over quickly. So "nearly no CPU" is missed.
[The manual](../docs/operations.md#for-a-dapps-tests) has the figures.
