# A profile of the replicas

- **Topic:** Replication
- **Summary:** The replicas' profile is flat, since each wake-up finds cold caches. Four small changes, and why huge pages, a link order and a prewritten log are not in.

**Problem.** After [frames](frames-in-place-of-grpc.md) and [shared wake-ups](sharing-wake-ups.md), the ten replicas took 2.9 of the reference deployment's 7.1 cores, and 0.66 of its 1.2 when idle. The targets for the whole are 3.5 and 0.4.
Nobody had seen a profile by function since the transport changed.

## The profile

This is `perf` on a release build, on four cores of a busy AMD EPYC VM with AVX-512, with the data on its disk. The cluster played the reference rates with 2 confirmers, 40,000 wallets and 30,000 allocations.
Cells are ms of CPU and switches, each a second, summed over five replicas. "Idle" includes the generator's polls of Harrowgate.

| Thread | Ledger, loaded | Log, loaded | Ledger, idle | Log, idle | Its largest parts, as shares of a loaded ledger |
| --- | --- | --- | --- | --- | --- |
| Raft and the group's calls | 437, 2,257 | 278, 1,732 | 171, 1,106 | 125, 826 | Sockets and TLS 9%, openraft's core 5%, forwards and read rounds 3% |
| Banks' requests | 468, 2,810 | | 36, 511 | | HTTP, admission and JSON 14%, looking for repeats 2% |
| Feeds, other calls and loops | 221, 2,507 | 215, 2,387 | 102, 1,168 | 103, 1,077 | The replica's loops 2.4%, feeds 1.6% |
| Applying | 214, 615 | 53, 408 | 10, 110 | 6, 72 | The rules 10% |
| Syncing | 165, 2,385 | 149, 2,239 | 23, 330 | 18, 249 | `fdatasync` 6% |
| Others, and threads that ended meanwhile | 161 | 49 | 90 | 42 | Checkpoints, and threads started for one small job |
| **All** | **1,666** | **744** | **432** | **294** | |
| [The floor](what-a-replica-pays-for.md#the-roofline), with warm caches | 200 | 80 | 8 | 8 | |

It is flat. The kernel has over a third, and no function of ours has 2%. Half of the program's own samples are spread over 500 functions, and nine tenths over 2,100. It had the same shape when 20,000 transactions a second were offered, which those cores could not quite carry.

So we timed a cold cache. A thread slept for 3 ms, and then followed a chain of 500 cache lines. Each took 465 ns if they were scattered over 40 MB, 300 ns if that was in huge pages, and 162 ns if they were packed into 256 KB.
The replicas' code was sampled in 2,000 different pages. This is why they are nine times their floor: each wake-up fetches some hundreds of lines again.

## How small gains were timed

Equal runs of a whole cluster differ by up to a tenth here. So two followers of each group ran one variant and two ran the other, in the same cluster, and the next run swapped them. Followers do the same work at the same moments, and with no difference between the variants the mean ratio was 1.01.
Leaders were not compared. Commit `ce9ae2e6` has the switches and the scripts.

**A trap.** A replica that ran its own copy of the same binary took 18% more CPU, probably because processes that share a file also share its lines in the processor's cache. That made the first tries look like losses. Two binaries are comparable only if equally many processes run each.

## What each change gains

Figures are the change in a follower's CPU, as the mean of four runs. Under 2% is within the noise.

| Change | Ledger, loaded | Log, loaded | Ledger, idle | Log, idle |
| --- | --- | --- | --- | --- |
| A replica's threads for blocking work last 600 ms, not 100, so its polls of the disk no longer start one each. A follower also skips one poll. | − 3.5% | − 2% | − 9% | − 4.5% |
| A poll for at most 16 updates that are in memory is answered on the request's thread. | 0 | | − 12% | |
| Free descriptors are counted without 16 look-ups in `/proc`. This was timed by leaving the count out. | − 1% | 0 | − 1% | − 3% |
| A replica's 16 loops are polled only when woken, not all at each tick. | − 1% | − 2% | 0 | 0 |
| Huge pages from the start, in a ledger with peers. They were [taken out again](#huge-pages-cost-too-much-memory). | − 7% | − 3%, never used | − 4%, in two runs | |
| All together, as two builds | − 10% | − 4% | − 20% | − 11% |
| **What is kept,** for the ledger by subtraction | **− 4%** | **− 4%** | **− 17%** | **− 11%** |

A ledger that no bank polls gains less. `scripts/time_devnet.py` idled a devnet of the reference size on those four cores (`--confirmers 40 --banks 40 --provers 20 --proof-latency 1s`), with the four kept changes switched off and on in turn.
The verifiers are untouched, and show the machine's drift. Beside them, the replicas took **a tenth less**.

| Idle, in ms of CPU a second | Off | On |
| --- | --- | --- |
| Ten replicas | 487; 577; 590 | 460; 479; 461 |
| Verifiers | 492; 564; 562 | 510; 510; 499 |
| All | 1,089; 1,290; 1,289 | 1,090; 1,112; 1,079 |

The longer-lived threads showed no cost in memory. After 100 s of load, two ledgers with them had 287 and 385 MB, and three without had 317 to 364.

## Huge pages cost too much memory

Runs of 20 s showed about 40 MiB for each ledger, so they went in, as commit 9f7ddb7b. The reference deployment then ran once on an idle 32-core EPYC without AVX-512. Its ledgers took 1.94 cores where an earlier run had 2.09, and 114 µs a transaction at 20,000 a second where it had 126.
But they had 2.8 GiB and not about 2.1, and the deployment had 9.66 of its 10 GiB after 36 s. In a run of 45 s here, two followers with huge pages had 366 and 397 MB, one without had 333, and one with only the longer-lived threads had 269.
Equal replicas can differ by 100 MB, so the size of the cost is uncertain. But a fiftieth of the CPU is not worth up to a twelfth of the memory. Our first runs had been too short to show the cost.

## What did not pay, or was not kept

| Experiment | Result | Why it is not in |
| --- | --- | --- |
| The linker puts hot functions together, from a list of 2,810 names | − 3 to − 6% | It needs a generated list in the repository, and a linker script that not every linker takes. [A profile-guided build](a-profile-guided-build.md) gains more. |
| The same with 5,517 exact symbols; with only the hottest 1,000 or 2,000 names | 2% better; 4% worse | Exact symbols change with each compiler and dependency. |
| The code is copied into huge pages | + 10 to + 15% | Each process then has its own copy. |
| Huge pages only once a ledger has 64 MiB | No gain | Its busy pages have been mapped by then. |
| A Raft log that is written in advance, in a small C program | A write and its sync took 200 µs of CPU and 3 switches, against 250 µs and 3.7. That would be 2%. | A torn write could then leave holes anywhere in it, so the rules for recovery would have to change. This ext4 has no journal, and one that has would gain more. |
| A read round asks two followers, not four | No change in three pairs of whole runs | |
| Crowded entries are 12 ms apart, not 9 | A fifth fewer entries. Logs − 9% and ledgers no change, in three pairs of whole runs. | It spends 3 of acceptance's 5 spare ms on 0.05 of a core. |
| One worker for banks | − 4.5%, and 15% fewer switches | It halves what a replica can take from banks. |
| One worker for feeds and other calls | Half of that pool's switches, and about − 2% in the log, in one run | A copy or a large feed would hold up the builder's calls. On [an idle machine](sharing-wake-ups.md#what-did-not-pay-or-was-not-kept), where a switch costs more, these two gave 10%. |
| A pool whose spare workers rest until there is load | Not built | Tokio has no such setting. A worker that waits in its parking hook still counts as searching, so no other would be woken. One that waits inside a task can strand the tasks that it holds. |

**Wrong guesses.** The cold chain promised up to three times less for packed code, and the link order gave a twentieth. So most of the misses are probably in data and in the kernel.
We had also listed the Raft log and the read rounds as the next steps, and together they are worth about 2%.

## What is left

Both targets are missed, and the replicas cannot close either. The verifiers alone take 3 cores when loaded, and 0.4 to 0.5 when idle.

An idle follower of the log switches about 470 times a second: 215 in its pool, 150 on Raft's thread, 48 to sync, 30 on the main thread and 15 to apply. These are its causes, for a group of five.

| Cause | A second | What it is for |
| --- | --- | --- |
| Probes, every 100 ms | 200 calls | Judging the leader, and finding slow replicas |
| Heartbeats | Up to 80 calls | Noticing a dead leader |
| Empty entries, and the news of their commits | 11 entries, 88 messages and 55 syncs | Proving the quorum, and moving the group's time |
| Lineage and clocks, every 500 ms | 130 calls | Noticing a replaced history, or a wrong clock |
| The loops for status and elections, every 50 ms | 200 wake-ups | Acting on all of those |

Each of those sets how soon some failure is noticed, so none was slowed. To get much lower, one message would have to do the work of a probe, a heartbeat and an empty entry together, on one thread that also feeds the followers.
