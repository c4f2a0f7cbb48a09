# What a replica pays for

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
