# What a replica pays for

- **Topic:** Replication
- **Summary:** The replicas pay for messages. Their roofline, and what wider batches and slower loops gain and cost.
- **Overturned by:** The linger is gone: [sharing-wake-ups](sharing-wake-ups.md).

**Problem.** At the reference load, the ten replicas took 3.4 of the deployment's 7 cores, and 0.9 of its 1.4 when idle. The targets for the whole deployment are 3.5 and 0.4.
A model that profiled release 0.3.0 found that the logs used more CPU at 1,500 transactions a second than at 20,000. So they pay for messages, and [not for what is in them](cost-of-an-entry.md).

## The roofline

These are estimates for one group of five, from primitives measured on a shared Xeon: 7 µs for a hand-off between warm threads, about 10 µs at each end for a message on a TLS socket, and 36 µs of CPU for a sync.

| Work | The least that it needs | Floor, in ms of CPU a second | Measured before |
| --- | --- | --- | --- |
| Entries: 100 a second keep acceptance within 25 ms | 8 messages, 5 syncs and 10 hand-offs each, or 0.4 ms | 40 | |
| Noticing failures | One message to each peer every 100 ms | 4 | |
| **An idle group** | That, and 10 empty entries | **8** | **380 for the log, 530 for the ledger** |
| The log's 1,500 transactions | 2 µs at each replica, 400 calls, and 1,000 messages to followers | 35 | |
| **The log, loaded** | | **80** | **870** |
| The ledger's 3,000 edits | 5 µs to apply at each replica, 20 µs of HTTP and JSON, and 400 forwards | 150 | |
| **The ledger, loaded** | | **200** | **1,690** |

No bandwidth is near a limit: the log writes 0.3 MB a second. At 20,000 transactions a second the floor is 2 µs a transaction in each replica, against 9 in a log and 24 in a ledger.

## The profile

The workload here and below is the reference load with 2 confirmers, one verifier each, 40,000 wallets, 30,000 allocations and proofs of 2 s. It plays for 12 s, then idles for 10 s, on a release build with its data in memory unless a table says otherwise.
CPU time and switches are read from `/proc` for each thread. This run had four cores of a busy machine. Cells are ms of CPU and switches, each a second, summed over five replicas.

| Thread | Ledger, loaded | Ledger, idle | Log, loaded | Log, idle |
| --- | --- | --- | --- | --- |
| Raft and the group's connections | 637, 4,462 | 283, 2,463 | 433, 4,515 | 218, 2,048 |
| Banks' requests | 468, 5,407 | 29, 820 | | |
| Applying | 200, 1,269 | 10, 192 | 55, 1,174 | 4, 79 |
| Other calls, feeds and loops | 233, 5,568 | 157, 3,146 | 290, 7,116 | 127, 2,251 |
| Syncing | 50, 1,665 | 7, 180 | 56, 1,826 | 4, 115 |

No function has 3% of the samples. In the loaded ledgers the kernel has 22%, the allocator 13%, Tokio 10%, HTTP and gRPC 10%, the ledger's own code 5% and openraft 2%. In the loaded logs, the log's own code has 0.4%.
A switch costs 60 to 140 µs here and not 7, which suggests that each wake-up starts with cold caches.

An idle group makes about 410 calls a second: 200 probes, 90 questions about lineage, 80 heartbeats and 40 readings of clocks. Each is a whole gRPC exchange.

## What was changed

| Change | Rule |
| --- | --- |
| Spread | An entry follows the last by 9 ms, not 3, if that one had several routine calls or over 2 KiB. The old rule went by bytes a second, which the reference load never reached. A lone caller with small commands never makes a crowd. |
| Linger | While an rpc node's append or a ledger's batch of edits is unanswered, the next leaves 4 ms after it, or at once if it is full. A fixed wait would have slowed a lone send. |
| Calm loops | The election's and the status's loops run every 50 ms, not 10, while a leader is heard and all voters are quick. Standing for election has no timer of its own, and a ledger's clock runs only on the leader. |

A replica stops being calm after 100 ms of silence, and the first election is due after 350. The simulation of elections asserts that no calm replica is within a long step of standing. A replica loses touch by the time of its last entry, and no longer by when a loop saw it.
So no timeout has moved, though a slow disk can be seen up to 40 ms later. The fault tests of Raft, the log and the ledger pass unchanged. Failover was not timed.

## What each gains

Four clusters ran at once, on eight cores each of a 32-core AMD EPYC without AVX-512, with their data on one disk. Cells list two runs, in ms of CPU a second. A third is left out, because the host stalled it so much that every acceptance took 80 ms, which batched the work by itself.
"None" has entries 3 ms apart.

| Change | Ledgers | Logs | Rpc nodes | Replicas' switches a second | Acceptance, p50 in ms | Idle: ledgers and logs |
| --- | --- | --- | --- | --- | --- | --- |
| None | 2,693; 2,698 | 1,549; 1,508 | 859; 820 | 46,000; 48,000 | 8.4; 8.3 | 820; 919 |
| Spread alone | 2,545; 2,488 | 1,078; 1,044 | 829; 805 | 36,000; 36,000 | 11.4; 11.4 | 795; 906 |
| Linger alone | 2,743; 2,718 | 1,463; 1,433 | 783; 754 | 48,000; 49,000 | 10.1; 10.1 | 791; 900 |
| All three | 2,530; 2,443 | 1,052; 1,007 | 794; 765 | 35,000; 35,000 | 14.5; 14.4 | 764; 851 |

- **Spread pays:** 0.65 of a core, most of it in the log, for 3 ms.
- **Linger hardly does.** On top of spread it saves about 0.1 of a core, for another 3 ms. The study had 0.35 for a fixed wait, which also batched while nothing was in flight. It is the first thing to remove if acceptance must be quicker.
- **Calm loops** are the only change that acts when idle. They save about 12% of the idle switches and 4 to 7% of the idle CPU. We had expected a third, but a timer's wake-up is cheap beside a call.
- **The ledger gains little,** because the builder's calls for holds are urgent. Each of the 120 legs a second can force an entry, and a notice of its commit.

## What did not pay, or was not kept

These ran once each, on top of the three changes, on four cores of a busy machine with only one group at five replicas. Its speed drifted by up to a third between runs, so CPU was compared with that of the roles that a change does not touch. Under 10% is within the noise.

| Experiment | Result | Why it is not in |
| --- | --- | --- |
| Banks' reads wait for the next routine entry, in place of a round of their own | Ledgers 1,890 ms against 1,781 without, and 2% fewer switches | No gain, and reads would wait for disks. It is in the commit "Let banks' reads share the entries of a busy group". |
| Holds of legs are routine | 24% fewer switches in the ledgers, and about 4% less CPU | Sealing went from 10 to 22 ms, and its effect on wrong predictions is unknown. |
| One thread for banks and one for other calls | 29% fewer switches, and about 7% less CPU | It would cap a replica's edits at one core, which was not measured. |
| Two threads, or one, for the log's calls in place of four | 4% less CPU | Noise |
| A linger of 8 ms | No change in CPU, and edits' p99 from 22 to 27 ms | |
| Followers hear of commits every 40 ms, not 15 | No change | |
| The role's own task on a worker, not on the main thread | No change in switches | The wake-ups only moved. |
| No heartbeat within 50 ms of an append | About 10% less CPU in the log | It was at the edge of the noise, and was not tested under faults. It is worth a second try at 20 ms. |
| Probes every 200 ms | About a tenth off an idle group's Raft thread | It would slow the judging of leaders. |
| Lineage every 5 s; no thread for counting descriptors | No change in idle CPU | |

One wrong turn cost a quarter of an hour. With all ten replicas on four busy cores, old and new code used the same CPU, because waiting for a core batches the work, just as [the earlier entry](cost-of-an-entry.md) warned.

## The reference deployment

`workloads/harrowgate.toml` played for 40 s and then idled for 29 s, with all 114 processes on that 32-core machine. Release 0.3.0 and this code ran three times each, in turn. This code also has the executing nodes' gains.
The host was busy: it kept the CPUs waiting for 655, 32 and 12 s in the runs of 0.3.0, and for 460, 320 and 244 s in ours, which include the table of changes above. Every run passed, and turned nobody away.

| | 0.3.0 | Now | Target |
| --- | --- | --- | --- |
| Loaded, in cores | 13.4; 11.7; 11.0 | 7.8; 10.5; 8.7 | 3.5, where 0.3.0 takes 7 |
| Of which ledgers | 3.9; 3.5; 3.3 | 2.5; 3.5; 2.9 | |
| Logs | 2.0; 1.8; 1.7 | 1.1; 1.6; 1.3 | |
| Verifiers | 5.8; 4.9; 4.6 | 3.1; 3.9; 3.2 | |
| Idle, in cores | 1.5; 1.6; 2.9 | 2.2; 1.6; 1.7 | 0.4 |
| Memory at 39 s, as PSS in GiB | 9.3; 9.1; 9.1 | 9.1; 9.1; 9.1 | 10 |
| Acceptance, p50 in ms | 18.0; 6.8; 6.2 | 13.1; 20.1; 15.9 | |
| Acceptance, p99 in ms | 380; 17.5; 14.4 | 27.9; 61.6; 40.5 | 25 |

The median is a quarter less when loaded, and no less when idle, so both targets are missed. **Acceptance within 25 ms is not shown either.** None of our runs had a quiet host, and the best had 27.9 ms. With the data in memory and only the log under load, the p99 went from 16 to 20 ms.
The replicas were not profiled again at 20,000 transactions a second.

## What is left

The replicas are still about ten times their floor when loaded, and fifty times when idle. Tuning will not close that.

- One framed stream for each peer should carry appends, forwards, reads, probes, heartbeats and clocks, with all that is due in one write.
- A follower could time its forward to arrive just before the leader's next entry. That gives one forward for each entry, and no second wait.
- Holds need a spacing of their own, which a block's end cuts short.
