# Sharing wake-ups

- **Topic:** Replication
- **Summary:** Periodic work keeps to common ticks, and an entry wakes fewer threads. What each change gains, and what did not pay.

**Problem.** With [leaner calls](frames-in-place-of-grpc.md), the ten replicas still switched threads over 30,000 times a second at the reference load. On the virtual machines that we have, a switch costs about 40 µs before the thread has done anything, and about 90 with its cold work.
Acceptance also had to come back within 25 ms.

## The roofline

These are the fewest wake-ups a second that the present design needs at the reference load, estimated for a group of five with 100 entries a second.

| Cause | Log | Ledger |
| --- | --- | --- |
| An entry arrives, is synced, is acknowledged and is applied | 2,500 | 2,500 |
| Clients' requests, and their replies | 1,100 | 2,500 |
| Forwards and read rounds | 200 | 1,800 |
| Feeds and probes | 500 | 600 |
| **Floor** | **4,300** | **7,400** |
| Release 0.3.0 | 24,300 | 37,700 |
| Before this work | 13,600 | 25,800 |
| Now | 10,600 | 22,000 |

Even the floor would take a core there. The rest is mostly the file system, which wakes a syncing thread five times, and Tokio's pools, which wake a second worker whenever the first finds work.

## What each change gains

Three or four clusters ran at once, on eight cores each of an idle AMD EPYC without AVX-512, with their data in memory. Each played the reference rates for about 10 s, with 2 confirmers, 40,000 wallets and proofs of 2 s, and one change switched.
There were one or two runs of each. CPU varied by 10% between equal runs, so a smaller gain is read against the rpc nodes' CPU in the same run, and is rough. Switches varied by 2%. Commit `e727ec4c` has the switches and the scripts.

| Change | Switches a second, in both groups | CPU of the replicas |
| --- | --- | --- |
| No linger before an append or a batch of edits | Not timed apart from the frames | Acceptance fell from 12.4 to 9.2 ms at p50. |
| A command wakes Raft's thread only if it makes the batch due sooner | 1,600 fewer | About 3% less |
| No heartbeat within 25 ms of an append | 600 fewer | Up to 4% less in the log |
| The feeds are paced in tasks of their own, not on the main thread | 1,100 fewer | About 3% less |
| A process's loops keep to common ticks | 700 fewer, also when idle | Idle, 8% less |
| The ticks follow the wall clock, so that other nodes' probes arrive together | 650 fewer when idle | Idle, within the noise |
| A checkpoint once a second while under 1 MiB waits | No change | No change, with data in memory. It is kept for the syncs that it saves, which were not timed. |

Four small changes were not timed apart. Appends travel as postcard. The banks' threads watch for the end of an edit wait only while a write is queued. Counting allocations no longer visits 256 shards. An idle ledger gets fewer of Raft's empty entries beside its own.

## What did not pay, or was not kept

| Experiment | Result | Why it is not in |
| --- | --- | --- |
| Up to 64 legs wait for the next entry of edits (`26c15e5b`) | 101 entries a second, not 126. The ledgers had 2,000 fewer switches, and 4 to 8% less CPU. | Sealing took 6 to 18 ms longer at p50, and 46 ms longer on a busy machine with half of the harmful edits aimed. Every wallet would wait for that. |
| Overlapping callers count as a crowd, so forwards are 3 ms apart (`4f839abe`) | No change | |
| The same, 6 ms apart | 600 fewer switches, and no less CPU | Edits' p99 went from 20 to 25 ms. |
| One worker in each pool | 6,700 fewer switches, and about 10% less CPU | It caps a replica's feeds, and its banks' requests, at one core each. A pool that grows only under load would get this gain safely. |
| Applying small entries on Raft's thread | Not built | Both machines sometimes read the disk while they apply, and a stuck disk would then stop the heartbeats. |

**A wrong guess.** We expected ticks on the wall clock to halve the idle cost, and one run on a busy machine showed a quarter. On the idle one, the switches fell by a tenth, and the CPU hardly at all.

## The result

Release 0.3.0 and this code ran once each on that machine, with data on its disk. This code has the other roles' changes too. Cells are ms of CPU a second.

| The reference deployment | Ledgers | Logs | Rpc | Builders | Verifiers | All | Target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Loaded, 0.3.0 | 3,464 | 1,733 | 1,062 | 383 | 4,735 | 11,417 | |
| Loaded, now | 2,087 | 823 | 765 | 275 | 3,043 | 7,077 | 3,500 |
| Idle, 0.3.0 | 650 | 498 | 50 | 103 | 480 | 1,822 | |
| Idle, now | 374 | 283 | 46 | 57 | 385 | 1,218 | 400 |

**Both targets are missed.** They were set on a processor with AVX-512, where 0.3.0 took 7 cores and 1.4. "Idle" includes the generator's polls of Harrowgate. Memory, at 8.3 GiB, and acceptance, at 19.7 ms, meet theirs.
On this quiet host acceptance took 21.7 ms even with the linger, so most of the [28 to 62 ms](what-a-replica-pays-for.md#the-reference-deployment) had come from a busy one.
`devnet --quick` idled at 0.135 of a core, beside 0.175 before this work, on a busy machine.

At 20,000 a second the replicas take 183 µs a transaction, against 302 for 0.3.0. They use only a ninth more CPU there than at 1,500, so nearly all of it is still the cost of being awake. The verifiers' 3 cores are mostly real work, since each of 40 executes every transaction.

**Failover.** Both leaders were killed three times, or paused three times, in the small cluster.

| | Killed: 0.3.0 | Now | Paused: 0.3.0 | Now |
| --- | --- | --- | --- | --- |
| Longest acceptance | 410 ms | 414 ms | 411 ms | 420 ms |
| Longest edit, which after a pause includes the bank's resend | 444 ms | 460 ms | 1.36 s | 1.33 s |
| Worst wait over the floor | 0.11 s | 0.33 s | 0.08 s | 0.32 s |

Elections take as long as before, but the last row is worse, because a seal took about 350 ms. The faults were 6 s apart, so all fell at one point of the block interval, and a seal waits only if an election covers its block's end.
So both builds ran again at 300 transactions a second, side by side on four busy cores, with seven kills 4.3 s apart. Their longest seals were then alike, at 458 ms for 0.3.0 and 434 ms now. The worst waits were 0.50 and 0.66 s, and one such run cannot say whether that differs.
Release 0.3.0 has had 0.18 to 0.33 s in [other runs](../docs/performance.md#the-reference-load).

## What is left

[A later profile](a-profile-of-the-replicas.md) weighed each of these.

- A Raft log whose files are written in advance would spare each sync the file system's journal. That is about 3,000 switches a second.
- Pools that wake a second worker only under load would save up to 6,700.
- A read round asks four followers, where two would do.
- A bank's request costs about 300 µs on its way through HTTP, admission and JSON. No part of that has been made leaner.
