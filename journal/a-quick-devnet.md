# A quick devnet

- **Topic:** Operating
- **Summary:** Run the real roles with 20 ms blocks, and let the log rest while nothing is open.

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

## A confirmation that was asked for too early

Once provers leased their jobs through the log, a payment often took 120 ms. We suspected the table of jobs, which looks for work only every 20 ms. That was wrong: the logs showed each proof starting 1 ms after its seal.
The proof now came so soon that the builder often asked the verifier before that had sealed the block. The answer was "unknown", and the builder paused for 100 ms. The earlier build had the same race, which was its worst case of 125 ms.

| Option | Verdict |
| --- | --- |
| Ask again sooner | It is still a poll, and 80 verifiers that are behind would get far more calls. |
| Have verifiers push their verdicts | That needs a new call, and a verifier must see the proof first. |
| **Hold the call until the seal, for 250 ms at most** | Chosen. No format changes. A standby seals nothing, so it still answers at once. |

These are release builds, run in turn three times each by `scripts/time_devnet.py`, on two cores at a load of 150 to 300.

| | Before | After | Cause |
| --- | --- | --- | --- |
| A payment after a rest, median | 116, 27, 35 ms | 26, 26, 25 ms | The held call |
| The worst of 30 payments | 146, 126, 140 ms | 31, 40, 35 ms | The same |
| Ready | 0.88, 0.82, 0.73 s | 0.56, 0.52, 0.52 s | A builder looked at its readiness only every 250 ms, also while it was not ready. |
| Idle wake-ups a second | 1,820, 1,820, 1,790 | 1,150, 1,200, 1,220 | See below. |
| Idle cores | 0.126, 0.129, 0.122 | 0.099, 0.119, 0.112 | |

## The idle cost

A profile of the idle nodes is flat. Half of it is the kernel switching threads, and a wake-up costs 60 to 100 µs on this virtual machine. So we counted wake-ups by thread, and read each timer.

| Node | Change | Wake-ups a second | ms of CPU a second |
| --- | --- | --- | --- |
| Prover | It sleeps until its renewal is due, and not on the main thread, which the pool had to wake. | 89 to 29 | 5 to 3 |
| Builder | A lead with nothing in flight steps every 100 ms, not 20. | 305 to 155 | 19 to 12 |
| Verifier | With no turns to take, it ticks every 100 ms, not 25. | 230 to 110 | 13 to 9 |
| Ledger | The leader sleeps until its next tick is due, where it had looked every 20 ms. | 520 to 370 | 39 to 38 |
| Log, rpc | Their loops keep to the common ticks. | 665 to 530 | 50 to 49 |

Each row includes giving a quick devnet's pools one thread each, which was not timed apart. On two cores that cost no throughput: 50,000 payments ran at 16,000 to 21,000 a second, against 18,000 to 21,000. On a larger machine it will.

**We expected the CPU to fall with the wake-ups, and it fell by an eighth where they fell by a third.** The ticks that went were the cheap ones, with nothing to do and warm caches.
In the reference deployment, the 20 provers went from 0.085 cores to 0.049, and the whole from 0.89 to 0.83.

| Tried, and not kept | Result |
| --- | --- |
| One thread for sockets in each of 80 verifiers | 0.305 cores to 0.289, while roles that had hardly changed moved nearly as much |
| The log's idle heartbeats on the common ticks | It could save about 30 wake-ups a second, and broke a test of their exact spacing. |

## What is left

"Nearly no CPU" is missed. The rest is a real cluster's pulse: each group commits an entry ten times a second, and every feed sends a heartbeat as often. We estimate that at 270 wake-ups a second, or 0.03 cores, however well they are shared.
A trace also shows that a timer over 64 ms away often wakes its thread twice, since Tokio's wheel first moves it to a finer level.

Slowing that pulse at rest would reach the aim. But a dozen failure detectors are set against it, in Raft, the feeds and the rpc node, and each would need a second setting. A quick devnet would then no longer behave as production does.
[The manual](../docs/command-line.md#for-a-dapps-tests) has the figures.
