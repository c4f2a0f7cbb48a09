# Figures of releases 0.2.0 and 0.3.0

- **Topic:** Measurements
- **Summary:** The runs of those releases that the manual no longer carries, on one machine and on many.

The manual once had six pages of measurements, most of them of releases that nobody would install any more. A reader could not tell which still held. It now keeps one page, [Performance](../docs/performance.md), with the figures that a user needs.
These are the sections that were taken out, as they stood, with their methods. "This code" and "this page" in them speak of that time.

## One machine

### Release 0.3.0 beside 0.2.0

`kestrel bench workloads/harrowgate.toml` ran three times on each release in turn, on an idle 32-core AMD EPYC virtual machine. Every run passed, and no send was turned away.

| | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| Wait, as the p99 of the worst 10 s | 18.36, 17.06, 17.06 s | 17.06, 17.06, 17.06 s |
| Wait for acceptance, p99 | 459, 17.1, 15.5 ms | 14.5, 16.2, 16.0 ms |
| The ledgers' peak memory | 2,974, 2,915, 2,867 MiB | 2,247, 2,266, 2,302 MiB |
| The logs' peak memory | 611, 504, 511 MiB | 491, 493, 519 MiB |
| The machine's CPU seconds, with the run below | 2,642, 2,733, 2,690 | 2,728, 2,791, 2,823 |

In the first run of 0.2.0 the host kept the machine's CPUs waiting, for 2,028 s in all.

`workloads/faults/machine-lost.toml`, shortened to 50 s with the fault at 15 s, followed each of those runs. It is the reference load, while one process of every role is killed, leaders included. No send was turned away.

| | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| Wait, as the p99 of the worst 10 s | 17.11, 17.10, 17.10 s | 17.21, 17.33, 17.18 s |
| Longest wait for acceptance | 409, 415, 415 ms | 415, 416, 394 ms |
| Longest wait for an edit's answer | 1.01, 1.01, 1.02 s | 1.01, 1.01, 1.04 s |

### Waits and costs

**These figures were measured on release 0.2.0, and not since.**

Three rounds, each of release 0.1.0 and then 0.2.0. Each ran the reference workload for 40 s, and then `50k.toml --verifiers 1` for 30 s. The machine waited for its host for
1.5, 5.2 and 8.6 CPU-seconds in the rounds of 0.1.0, and for 16.2, 3.1 and 9.0 in those of 0.2.0.

#### The reference workload

1,500 transactions a second from 400,000 wallets, 8% with a leg, beside 3,000 edits a second, with 40 confirmers: 114 processes. Nobody was turned away.

| | 0.2.0 | Release 0.1.0 | Target | |
| --- | --- | --- | --- | --- |
| Until final, p99 of the worst 10 s | 17.058, 17.053, 17.055 s | 17.077, 17.067, 17.051 s | 17.1 s | met |
| Until accepted, p99 | 15 to 18 ms | 15 to 16 ms | 25 ms | met |
| Until a bad leg is `refusing`, p99 | 30 to 39 ms | 38 to 80 ms | 250 ms | met |
| Until an edit is answered, p99 | 16 to 18 ms | 14 to 15 ms | 25 ms | met |
| CPU-seconds of all nodes | 436, 450, 441, which is about 7.7 cores | 530, 521, 473 | 2 cores | **missed** |
| Peak memory, summed | 15.1 GiB | 36.9 to 37.5 GiB | 14 GiB | **missed** |

#### 50,000 a second

The reference mix from 4,000,000 wallets, with 12,000 edits a second and 3 confirmers.

| | 0.2.0 | Release 0.1.0 |
| --- | --- | --- |
| Worst-window p99, which counts only with none turned away | 20.13, 17.45, 18.65 s | 17.44, 17.34, 17.49 s |
| Turned away, of 1,500,000 | 36,494, none, 233 | None |
| Until accepted, p99 | 3,100, 258, 1,540 ms | 196, 135, 180 ms |
| Until an edit is answered, p99 | 410, 123, 565 ms | 83, 62, 75 ms |
| CPU-seconds of all nodes; a run that turns sends away lasts about 35 s longer | 925, 829, 911 | 736, 704, 761 |
| Peak memory, summed | 25 to 27 GiB | 38 to 39 GiB |

The target is to be no slower than release 0.1.0, and it is **missed**. In the second round the rpc nodes took 298 CPU-seconds against 220, the verifiers 260 against 213, and the builders 122 against 99.

One more run of 0.2.0, on a second such machine, was worse: 26.3 s, with 99,463 turned away. There, steps of 80,000, 110,000 and 150,000 a second committed only 46,500, 32,100 and 27,400,
and that run failed its last check, since no rpc node answered for the sends in doubt. The target of 150,000 on one machine is **missed**.

#### Other workloads

One run each on that second machine, with the default deployment of 114 processes. Nobody was turned away, and no refusal was unexplained. The host was heavily contended during the last three.
[Floods](#on-the-reference-deployment) has more runs from that machine.

| Workload | Length | Worst-window p99 | Target | |
| --- | --- | --- | --- | --- |
| `contract-legs.toml`; a bad leg was `refusing` within 40 ms at p99 | 40 s | 17.06 s | 17.25 s | met |
| `dependent-bad-legs.toml`: five bursts of 10,000 bad legs | Six phases of 10 s | 17.09 s | 17.5 s | met |
| `faults/machine-lost.toml`, with the fault at 15 s | 50 s | 17.12 s | 17.5 s | met |
| `faults/machine-frozen.toml`, likewise | 50 s | 17.30 s | 17.5 s | met |
| `faults/machine-cut-off.toml`, likewise | 50 s | 17.20 s | 17.5 s | met |

### Beside anvil

**The figures from here to the end of the page are of release 0.1.0 or builds before it.** [The journal](figures-of-release-0-1.md) has more from then.

`workloads/transfers.toml`: native transfers from 400,000 senders, with the rate raised in steps until the node falls behind. Three rounds,
each of Kestrel with `--verifiers 1` and of anvil 1.7.1. anvil had the flags in
[Workloads](../docs/bench.md#comparing-with-another-node) and the whole machine. It does not replicate, verify or settle.

| Node | Steps, thousands a second | Highest step held | At the next step |
| --- | --- | --- | --- |
| Kestrel | 50, 70, 90, 110; 15 s each | 90,000 in all three; worst-window p99 17.98, 17.50, 17.60 s | Committed 95,600, 104,000, 96,500 |
| anvil | 15, 20, 25, 30, 35; 12 s each | 25,000, 15,000, 20,000 | Fell behind, and did not recover |

That is 3.6 times anvil's best, and the target is twice. The steps are too short to show that a rate lasts.

### Leg policy

A bank can revoke an allocation while a block that draws on it is being proved. `--leg-policy` selects what happens then.

| Policy | Rule |
| --- | --- |
| `hold`, the default | Legs are reserved before the proof starts, and an edit that would break one waits for the commit. |
| `rebuild` | Edits never wait. One that breaks a hold costs that block and all blocks behind it, which are built and proved again. |
| `budget` | As `rebuild`, with at most 8 legs in flight. The rest are refused. |

![Under hold, transactions and legs settle steadily. Under rebuild, nothing commits until the edits stop. Under budget, almost no legs settle.](../docs/images/leg-policies.png)

`kestrel bench workloads/trade-offs/edits-3000.toml --leg-policy P --ledgers 3 --logs 3 --verifiers 1`, and likewise at 30 and 300
edits a second. Each run offers 179,804 transactions in 120 s, with about 14,050 good legs. These ran on a **busy shared host**, which
added 1 to 2 s to the waits at 30 and 300. Waits count only transactions that became
final, which flatters the policies that refuse many. Two proofs a block is the default's cost.

| Edits a second | Policy | Final | Median wait | Worst-window p99 | Legs settled | Proofs a block | Edits that waited for a leg |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 30 | `hold` | 179,633 | 16.9 s | 19.0 s | 14,050 | 2.0 | 11, for up to 15.8 s |
| 30 | `rebuild` | 152,166 | 31.5 s | 61.1 s | 11,886 | 4.7 | none |
| 30 | `budget` | 163,948 | 17.0 s | 19.1 s | 64 | 2.0 | none |
| 300 | `hold` | 179,632 | 16.5 s | 18.5 s | 14,048 | 2.0 | 73, for up to 18.0 s |
| 300 | `rebuild` | 130,213 | 94.8 s | 126.6 s | 10,024 | 11.4 | none |
| 300 | `budget` | 164,213 | 16.5 s | 18.3 s | 64 | 2.0 | none |
| 3,000 | `hold` | 179,633 | 16.1 s | 17.1 s | 14,049 | 2.0 | 695, for up to 16.7 s |
| 3,000 | `rebuild` | 127,611 | 94.2 s | 132.9 s | 8,056, all after the edits stopped | 34.6 | none |
| 3,000 | `budget` | 164,366 | 16.5 s | 32.2 s | 48 | 2.4 | none |

`scripts/plot_leg_policies.py` draws the plot from `docs/images/leg-policies.csv`. It needs matplotlib.

### One prover per block, or two

`kestrel bench workloads/trade-offs/prover-lost.toml --provers-per-block N`, on the same busy host and small cluster as the leg
policies. The prover with the oldest proof dies twice in 90 s.

| Provers per block | Worst-window p99 | Longest gap between commits | Proofs started per block |
| --- | --- | --- | --- |
| 1 | 31.7 s | 16.6 s | 1.04 |
| 2, the default | 17.7 s | 2.5 s | 2.00 |

## Scale

The figures come from clusters of separate machines: rented AMD EPYC VMs with 4 GiB a core, joined by software tunnels that use
their cores and add about 2 ms a round trip. The prover is a stand-in that waits 15 s, so the floor is 17 s. A figure such as "+0.12 s" is
the p99 of the worst 10 s, less that floor. Each is from one run. Unless it says otherwise, a run broke no promise, left nothing open and
had no unexplained refusal. **None has been measured since release 0.2.0.**

To repeat one, [describe the hosts](../docs/deployment.md) with `dev_wallets` under `[chain]`, start the nodes, and on another machine run:

```sh
kestrel bench workloads/harrowgate.toml --cluster deployment    # or 100k.toml, with the rate and duration below
```

Faults were made outside the VMs. On your own hosts, `iptables -j DROP` makes a partition, `tc qdisc add dev eth0 root netem delay 10ms`
a 20 ms round trip, `echo b > /proc/sysrq-trigger` a power cut, and `fallocate` a full disk.

### The highest rate

Thirty 8-core machines: five with a ledger and four provers each, 5 logs, 2 builders, 6 verifiers for 3 confirmers, and 12 rpc nodes. Four more ran
[a generator each](../docs/bench.md#several-generators), and the archive was an S3 server, with a window of 60 s. The load was `100k.toml` at the rate given: the reference mix from 4,000,000 wallets, beside
12,000 edits a second. Each figure is the worst of the four generators'. These machines are shared with other tenants, and some lost a third of their CPU to them at times.
[The journal](the-rate-on-thirty-machines.md) has the runs of earlier builds.

| Offered a second | For | Turned away | p99 | p99 of the whole run | An edit's answer, p99 | `refusing`, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 150,000 | 300 s | None | +1.17 s, in the first window | +0.93 s | 126 ms | 543 ms at one generator |

The targets are 250,000 and then 400,000 within 1 s, with edits answered in 100 ms and `refusing` shown in 250 ms. All are **missed**.

| In that run | µs of CPU a transaction, in each process | Memory of each, GiB |
| --- | --- | --- |
| rpc | 30 | 9.0 |
| Verifier; the standbys had woken | 25 | 4.2 |
| Builder | 22 | 5.4 |
| Ledger, with the edits | 10 | 1.8 |
| Log | 6 | 0.5 |

**Overload,** before admission was [steered by delay](../docs/admission.md#overload). Offered 200,000 to 400,000 a second in steps of 30 s, the same cluster finalized up to about 230,000. Past 300,000 it fell to about 70,000, and most sends were turned away.
It recovered once the load ended. The aim is to stay within 10% of the peak, and it is **missed**. These rates are from the progress lines, and that run's checks were not finished.

**Forty confirmers.** With 80 verifiers on 17 machines and 7 rpc nodes, steps of 25,000 to 75,000 a second for 40 s each held at +0.40 s or less, and nobody was turned away. All 80 together took
1,375 µs of CPU a transaction. The targets are 150,000 a second, which has not been tried, and 880 µs, which is **missed**.

### Faults at a high rate

The target is +1 s. The clusters were those above, and nobody was turned away in either run. Each cut lasted 20 s.

| Load | Fault | p99 | |
| --- | --- | --- | --- |
| 50,000 a second, 7 rpc nodes | None | +0.55 s | |
| | 150 ms of delay and 5% loss on the ledger's leader, for 45 s | +0.63 s | met |
| | The log's leader capped at 40 Mbit/s, for 35 s | +0.50 s | met |
| 100,000 a second, 12 rpc nodes | None | +0.69 s | |
| | The machines of both leaders are cut off | +1.03 s | **missed** |
| | The lead builder is cut off | +1.18 s | **missed** |
| | An rpc node is cut off | +1.00 s | met, by 5 ms |
| | A verifier's machine loses power | +1.19 s | **missed** |

### A long history

One run of an hour, at 36,000 transactions and 36,000 edits a second, finalized 130.2 million transactions. It had 400,000 wallets, allocations that live for two to four minutes, a window of 30 s and an S3 archive.
Eleven machines ran 5 replicas of each group, 2 builders, 6 verifiers and 2 rpc nodes, and three more ran generators. The archive was full for 150 s in the first two tenths, which did not lower the rate.
So the table compares the medians of the third tenth and the last.

| Role | Memory, MiB: third tenth | Last tenth | Disk growth, bytes a transaction |
| --- | --- | --- | --- |
| Ledger: the leader | 4,306 | 3,449 | 6 |
| Ledger: the others | 1,802 to 2,107 | 2,040 to 2,833 | 10 to 16 |
| Log | 232 to 588 | 345 to 753 | Under 1 |
| Builder | 2,658, 2,798 | 2,901, 3,130 | 2 |
| Active verifier | 1,189 to 1,294 | 1,259 to 1,327 | Under 1 |
| rpc | 3,633, 3,684 | 3,783, 3,844 | Under 1 |

The target for disks, under 20 bytes, is met. The target for memory, within 10%, is **missed** by the log, one builder and two ledger replicas.
This run came before [the fixes for memory](../docs/performance.md#memory-over-time), and has not been repeated.
The number of open transactions, which is the rate times the mean wait, stayed within 1% from tenth to tenth. At one generator the whole run's p99 was +0.37 s. The worst window was +2.4 s, in the last tenth, and that generator itself had stalled for up to 2.9 s.
**The run ended as failed:** the ledgers were not reconciled, because a read of an old receipt was answered -32002 while too many waited for the archive. No other check failed.

Just after the load, a wiped ledger replica voted again in 15 s, a wiped log replica in 2.6 s, and a wiped builder was ready in 2.7 s. The targets are 60, 60 and 30 s.

Every process was then killed, and every data folder deleted. `kestrel restore --from-archive` took 65 s for both groups and lost about 2 s, and both groups were ready within 70 s of `kestrel bootstrap`.
But the builder and the rpc node that we looked at began from block 0, and not from an archived state, and had reached block 160 of 2,032 at most when the test was stopped. So the target of serving within 10 minutes was **missed**. The [likely cause](bugs/a-restore-ignored-the-archived-state.md) is fixed, and the run has not been repeated.

### Three sites

**This section and the next were measured on release 0.1.0 or builds before it.**

Five 4-core machines each ran a ledger, a log, an rpc node and six provers, and three of them a builder. Three 8-core machines shared 80
verifiers for 40 confirmers. The load was the reference workload, for 100 s, or for 65 s around each fault.

| Round trip between sites | p99 | Accepted, p99 | A bank's edit, p99 |
| --- | --- | --- | --- |
| 2 ms | +0.12 s | 20 ms | 27 ms |
| 20 ms | +0.27 s | 86 ms | 108 ms |

| Fault, with sites 20 ms apart | p99 |
| --- | --- |
| The machine with both leaders loses power, and is silent for 20 s | +0.38 s |
| Nothing that one site sends arrives, for 20 s | +0.72 s |
| One machine's disk is full for 25 s | +0.39 s |
| A site with two replicas of each group is cut off from the others for 20 s | +0.64 s |
| Such a site loses power for 25 s | +1.07 s |
| Every machine loses power, and every proof under way with it | +28.8 s |

The [black-box check](../docs/promises.md) passed all 55 of its checks, with 40 nodes on five 2-core machines and proofs of 1 to 2 s. Its 300 s held ten partitions,
three of them one-way, power cuts on one, two and all five machines, and a machine replaced by an empty one.

### A thousand processes

On one 32-core machine, `kestrel bench workloads/harrowgate.toml --provers 906` ran 1,000 processes for 40 s at +0.06 s, in 60 GiB.

The same 100 machines, most with 3 cores, ran 100 processes and then 1,000: 5 ledgers, 5 logs, 20 builders, 300 rpc nodes all taking
traffic, 3 verifiers for each of 40 participants, and 550 provers. The load was the reference workload, for 60 or 100 s.

| Processes | p99 | Log's leader | Harrowgate's leader |
| --- | --- | --- | --- |
| 100 | +0.10 s | 0.99 cores, 1.50 MB/s sent | 0.93 cores, 1.51 MB/s |
| 1,000 | +0.19 s | 0.90 cores, 1.49 MB/s | 1.28 cores, 1.49 MB/s |
| 1,000, with ten machines cut off at once and half of Harrowgate's replies to submissions lost | +0.62 s | | |

The ten held both leaders and four builders, and were silent until the run had drained.

## How long each call takes

**The figures on this page were measured on release 0.1.0,** and those for [the check of the head](#the-check-of-the-head) on a build before 0.2.0. In both, each read of Harrowgate
also wrote a Raft entry, which [it no longer does](../docs/replication.md#reads).

### Kestrel's JSON-RPC

Only calls that return a whole block grow with its size. Those that take about 4 ms ask the log first.
Every read of the chain also waits for [the check of the head](#the-check-of-the-head), which this table leaves out.

**Method.** A devnet with one node of each role but provers took 8 s of the reference mix, at 1,500 and then at 15,000 transactions a
second, among 30,000 and 300,000 wallets. Once it was idle, one client on loopback called each method up to 101 times, on the largest
block, which was still in memory. The 32-core machine had a load average over 100 from other work, so differences under 1 ms are noise.

```sh
cargo run --release -p kestrel-rpc --example time_methods -- http://127.0.0.1:8545
```

| Median, in ms | Block of 3,148 | Block of 30,031 | Its reply |
| --- | --- | --- | --- |
| `eth_accounts`, `eth_baseFee`, `eth_blobBaseFee`, `eth_blockNumber`, `eth_chainId`, `eth_coinbase`, `eth_gasPrice`, `eth_maxPriorityFeePerGas`, `eth_syncing`, `net_listening`, `net_version`, `web3_clientVersion` | 0.3 | 0.3 | |
| `kestrel_getPipeline` | 0.2 | 0.2 |  |
| `kestrel_getOverview` | 0.5 | 0.5 |  |
| `kestrel_getTransactionStatus` (final) | 0.2 | 0.2 |  |
| `kestrel_getTransactionStatus` (never sent) | 5.5 | 5.3 |  |
| `kestrel_getStory` (final) | 0.4 | 0.3 |  |
| `kestrel_getStory` (unknown ID) | 5.5 | 5.9 |  |
| `eth_getTransactionReceipt` | 0.3 | 0.3 |  |
| `eth_getTransactionByHash` | 0.3 | 0.3 |  |
| `eth_getTransactionByBlockNumberAndIndex` | 0.2 | 0.3 |  |
| `eth_getTransactionByBlockHashAndIndex` | 0.2 | 0.3 |  |
| `eth_getBalance` | 0.1 | 0.2 |  |
| `eth_getTransactionCount` (latest) | 0.1 | 0.2 |  |
| `eth_getTransactionCount` (pending) | 3.9 | 3.8 |  |
| `eth_getCode` | 0.3 | 0.3 |  |
| `eth_getStorageAt` | 0.4 | 0.3 |  |
| `eth_getProof` | 0.4 | 0.5 |  |
| `eth_call` | 0.4 | 0.5 |  |
| `eth_estimateGas` (pending) | 7.5 | 4.4 |  |
| `eth_createAccessList` (pending) | 6.6 | 3.6 |  |
| `kestrel_getBlockStatus` | 0.2 | 0.3 |  |
| `eth_feeHistory` (1,024) | 0.4 | 0.5 |  |
| `eth_getBlockTransactionCountByNumber` | 0.2 | 0.2 |  |
| `eth_getBlockTransactionCountByHash` | 0.2 | 0.2 |  |
| `eth_getBlockByNumber` (hashes) | 1.0 | 6.0 | 2 MB |
| `eth_getBlockByHash` (hashes) | 1.4 | 6.4 | 2 MB |
| `eth_getBlockByNumber` (full) | 19 | 159 | 24 MB |
| `eth_getBlockByHash` (full) | 19 | 145 | 24 MB |
| `eth_getBlockReceipts` | 25 | 195 | 41 MB |
| `eth_getLogs` (one sender) | 0.5 | 3.2 |  |
| `eth_getLogs` (all of the block) | 7.6 | 47 | 11 MB |
| `eth_newFilter` | 0.2 | 0.1 |  |
| `eth_newBlockFilter` | 0.2 | 0.2 |  |
| `eth_getFilterChanges` (nothing new) | 0.5 | 0.4 |  |
| `eth_getFilterLogs` (all of the block) | 8.0 | 59 | 11 MB |
| `eth_uninstallFilter` | 0.2 | 0.2 |  |
| `eth_newPendingTransactionFilter` (and uninstall) | 0.5 | 0.3 |  |
| `eth_subscribe`, `eth_unsubscribe` (newHeads) | 0.5 | 0.2 |  |
| `eth_subscribe`, `eth_unsubscribe` (logs) | 0.6 | 0.4 |  |
| `eth_subscribe`, `eth_unsubscribe` (newPendingTransactions) | 0.6 | 0.4 |  |
| `kestrel_subscribe`, `kestrel_unsubscribe` (transactionStatus) | 0.4 | 0.3 |  |
| `kestrel_subscribe`, `kestrel_unsubscribe` (outcomes) | 1.4 | 9.4 | 2 MB |
| `eth_sendRawTransaction` | 7.7 | 4.0 |  |

The first row gives the slowest of its methods. `kestrel_subscribe` includes the wait for its first message.

A reply may have 128 MiB, which `eth_getBlockReceipts` would pass at about 100,000 transactions of this mix, and a full block at about
170,000. To follow such a chain, use the [`outcomes` subscription](../docs/kestrel-api.md), which needs 72 bytes a transaction.

#### The check of the head

A read waits for up to two linearizable reads of Harrowgate's head: the rest of the one in flight or 20 ms of it, and its own. Each is [a round among Harrowgate's
replicas](../docs/replication.md#reads), shared with whatever else arrives meanwhile. A node starts at most 200 a second on average however many reads it serves, and none while it serves none.
It saves up 1,000 that it has not used, so a client that reads one thing after another waits 5 ms for each only once those are spent. The table is of such a long run.

**Method.** An idle devnet with five ledger replicas ran the development build, on the 32-core machine under a load average of about 140 from other
work, so these are upper bounds. Clients on loopback called `eth_chainId`, which does not wait, and `eth_blockNumber`, which does, each in a loop
for 4 s. The table gives both of two runs. Checks are from `kestrel_rpc_head_checks_total`, and CPU from `/proc`.

| Clients | Median without, ms | Median with, ms | p99 with, ms | Checks a second | Added cores: leader; each follower |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.6, 0.2 | 7.9, 7.4 | 22, 16 | 111, 125 | 0.26, 0.28; about 0.13 |
| 32 | 6.6, 6.2 | 18, 16 | 58, 50 | 125, 133 | 0.27, 0.29; about 0.14 |

With every replica paused, the first two reads took 1.0 s each, and the next four under 5 ms. Replies were unmarked again 0.1 s after the replicas resumed.

### Harrowgate's JSON-RPC

A write waits for one Raft entry, and a read for a round among the replicas. Only calls that carry a whole block or scan a listing grow.

**Method.** A devnet with 3 confirmers took 60 s of load at each size. Once it was idle, one client on loopback called each method 31 times at
one replica. The 32-core machine had a load average of 130 to 180 from other work, so a factor of two between short times is noise.

| | Wallets | Allocations at the start | Transactions and edits | Legs in the largest block |
| --- | --- | --- | --- | --- |
| Small | 10,000 | 20,000 | 18,000 of each | 324 |
| Ten times | 100,000 | 200,000 | 180,000 of each | 3,536 |

```sh
python3 scripts/time_commands.py target/release/kestrel
```

| Median, in ms | Small | Ten times |
| --- | --- | --- |
| `getHead`, `getParty`, `getBacking`, `getConfirmers`, `listBanks`, `getBalance`, `getAllocation`, `getDeposit`, `getWithdrawal` | 4 to 8 | 4 to 9 |
| `createAllocation`, the five edits, `createDeposit`, `cancelDeposit` | 4 to 8 | 5 to 7 |
| `freezeBank`, `unfreezeBank`, `setConfirmer`, `removeConfirmer`, `rotateToken` | 4 to 7 | 4 to 10 |
| `getUpdates` (1,000) | 16 | 9 |
| `listAllocations` (100) | 12 | 6 |
| `listAllocations` (1,000) | 14 | 12 |
| `listAllocations` (a filter that none pass) | 18 | 26 |
| `getCommit` (the largest) | 10 | 21 |
| `commit` (a copy of the largest, which is examined but not replicated) | 14 | 40 |

`subscribeUpdates` and `unsubscribeUpdates` were not timed.

### Commands

From the same runs, with the start of the process included. Each figure is the median of five, or one run for a command that is slow or cannot be repeated.

| In ms | Small | Ten times | Grows with |
| --- | --- | --- | --- |
| `bank`, all but the next two | 17 to 33 | 18 to 33 | |
| `bank updates`, from the first, for the busiest bank | 221 | 1,875 | its updates |
| `bank statement`, the same | 244 | 1,745 | its updates |
| `operator`, every command | 12 to 38 | 13 to 39 | |
| `status`, `replica list` | 33, 50 | 49, 45 | |
| `replica recover`, without `--force` | 173 | 144 | |
| `audit` | 2,770 | 16,731 | history |
| `backup` | 867 | 2,494 | history |
| `restore`: the log, the ledger | 499, 540 | 683, 2,225 | history |
| `init`: 100 and 910 nodes | 333 | 2,050 | nodes |
| `devnet`, until every `node` is ready: new, resumed | 1,811, 1,446 | 2,111, 2,008 | live state |

`replica replace` takes as long as [a copy of the tables](../docs/replication.md), and `bench` as long as its workload.

## Floods: measured figures

What ordinary payments wait while somebody floods the chain. [The chain](../docs/chain.md#heavy-transactions) and [Admission](../docs/admission.md) describe the defences and what a flood
costs its sender, and [Workloads](../docs/bench.md#floods) each flood. **The figures are of release 0.2.0 and builds before it, except in [the last section](#release-030).**

**Method.** One run each, on an 8-core AMD EPYC VM that also held the generator. The reference load and the flood last 40 s, with 3 confirmers. Append `[system]`, `confirmers = 3`,
`[[phase]]` and `duration_s = 40` to the file, and run:

```sh
kestrel bench workloads/floods/NAME.toml --ledgers 3 --logs 3 --json out.json
```

The wait is the worst 10 s window's p99, above the floor of 17 s. It varies by about 0.1 s between runs; the third column has the worst run with these flags of any of those builds.
No payment was turned away or refused without cause in any of these runs.

| Workload | Wait, s | Worst run | Target | Largest builder, verifier, rpc, ledger, MiB |
| --- | --- | --- | --- | --- |
| No flood, on two machines | 0.11, 0.16 | | | 300, 284, 372, 668 |
| `heavy-unpaid-1`, `-100`, `-10k` | 0.11, 0.11, 0.16 | 0.31 | 0.25 | 529, 567, 759, 698 |
| `heavy-paid-1`, `-100`, `-10k` | 0.16, 0.21, 0.19 | 0.33 | 0.25 | 462, 493, 669, 660 |
| `refused-bytes`, `refused-crowd` | 0.13, 0.24 | 0.24 | 0.25 | 514, 520, 780, 657 |
| `log-subscriptions` | 0.19 | | 0.25 | 302, 309, 393, 666 |
| `stalled-bodies`, `idle-connections` | 0.18, 0.15 | 0.22 | 0.25 | 300, 277, 485, 778 |
| `large-batches`, `heavy-calls`, `cancelled-replies` | 0.14, 0.14, 0.16 | 0.19 | 0.25 | 295, 278, 594, 643 |
| `many-allocations` | 0.11 to 0.19 in four runs | 0.51 | 0.25 | 417, 267, 340, 968 |
| `all` | **1.48, 1.58** | 1.58 | 0.5 | 757, 661, 2,111, 1,169 |
| `all`, with one process of each role and two rpc nodes | 0.23, **0.52** | | 0.5 | 759, 650, 2,682, 1,288 |

`all` takes every one of the eight cores. Over 120 s of it, on a slightly earlier build, the largest processes had 923, 815, 3,130 and 1,514 MiB, and a log replica 467. Each is within twice its [sizing](../docs/deployment.md#sizing).

### Restarts

`floods/restarts.toml` kills and restarts one node of each role. These are seconds until it was ready, rounded up by as much as 3 s. The target is 10 s.

| Beside | Builder | Verifier | rpc | Ledger | Log |
| --- | --- | --- | --- | --- | --- |
| `heavy-paid` alone, the worse of two runs | 8.1 | 7.2 | 7.3 | 5.3 | 2.3 |
| `many-allocations` alone, the same | 5.0 | 3.4 | 3.7 | 5.7 | 2.0 |
| The file's five floods | 9.1 | 4.3 | 7.0 | 6.6 | 1.8 |
| The same, on an earlier build that took all eight cores | **17.4** | **17.0** | **13.2** | **13.4** | 1.2 |

### Honest heavy work

| Workload | Result |
| --- | --- |
| `floods/payouts.toml` | All 50 calls and 20,000 payees are paid, 17.5 to 19.0 s after the send. |
| `floods/payroll.toml`, with a light load, 2 s proofs and `--cluster` | 20,000 transfers are accepted in 2.0 s in each of three runs. |
| `dependent-bad-legs.toml`, at its full length | Worst-window p99 17.41 to 17.62 s in three runs, and 17.46 s in the last. The target is 17.5 s. |

With `contract_share = 0.3`, and one process of each role. These are p99s in seconds; two intervals past the floor is 21 s.

| tx/s | Mix | `payments` | `deferred` | |
| --- | --- | --- | --- | --- |
| 4,500 | Default | 17.10 | 20.04 | The highest rate at which deferred calls stay within two intervals |
| 5,000 | Default | 17.09 | 21.32 | |
| 20,000 | 2% of calls are payouts (`contracts-20k.toml`) | 17.31 | 21.50 | It followed a phase at 5,000, whose backlog it took over. |
| 20,000 | Default (`contracts-overload.toml`), on two such machines | 17.53 | 45.29 | 11% of transactions are refused, for the payouts that do not fit, and 0.7% get `sender_backoff`. One machine cannot carry it. |

### On the reference deployment

One run each on a 32-core machine, with 40 confirmers. The two runs of contract calls had 3 confirmers and `--verifiers 1`.

| Workload | Result | Target | |
| --- | --- | --- | --- |
| `heavy-paid-10k`, for 45 s | 0.09 s, and nobody was turned away | 0.25 s | met |
| `all`, for 45 s | 0.83 s, and nobody was turned away | 0.5 s | **missed** |
| `restarts` | Ready again: builder 15.8 s, verifier 12.1 s, rpc 8.1 s, ledger 6.5 s, log 2.8 s. Each can be up to 3 s too high. | 10 s | **missed** |
| `contracts-20k.toml`, 30 s at 20,000 a second | Payments' p99 was 0.16 s above the floor, and deferred calls' 2.1 s | 0.5 s, 4 s | met |
| `contracts-overload.toml`, the default mix at that rate | Payments' p99 was 0.17 s above the floor. 5,667 sends were turned away, and about 71,000 failed in all. | 0.5 s | met for payments |

### Release 0.3.0

Each of the 19 files in `workloads/floods` ran once, with the command above, on a build from shortly before the release. Every run passed its checks, and no payment was turned away or refused without cause.
They shared 16 cores with other work, at a load average of 116 to 375, so **their waits say nothing about the targets**. They were 0.3 to 3.1 s, except for `restarts` at 5.4 s, `refused-crowd` at 10.6 s and `all` at 29.7 s.
The slowest restart was an rpc node's, at 27 s.

| Workload | Largest builder, verifier, rpc, ledger, MiB |
| --- | --- |
| Any one flood | 546, 504, 886, 790 |
| `all` | 615, 501, 1,620, 694 |
| `restarts` | 795, 568, 1,985, 998 |

The two slowest then ran once on each release, on four cores that had no other work. That is half of what `all` needs.

| Wait, s | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| `refused-crowd` | 0.54 | 0.63 |
| `all` | 17.1 | 6.6 |

## Faults on one machine

### What one machine costs

```sh
for sweep in workloads/faults/sweep-*.toml; do kestrel bench "$sweep"; done

kestrel bench workloads/faults/stuck-for-good.toml --dir cluster &
while kill -0 $! 2>/dev/null; do rm -rf copy; kestrel backup --cluster cluster copy; sleep 1; done
```

A sweep takes five to ten minutes. Most of its faults hit one process of every role at once, as on one machine: the leaders, or any. The report's worst window is
then the cost of the worst fault. Each figure is the p99 of that window, less the floor of 17 s. **No run turned a send away, lost a block or broke a promise.**

| Workload | Faults | Cost | Target |
| --- | --- | --- | --- |
| `sweep-losses` | 36: killed, frozen or cut off, at eight phases of the block interval | 0.53 s for one, and under 0.5 s for the other 35. An earlier run had 0.63 s. | 0.5 s, **missed** |
| `sweep-links` | 20: a link of 20 to 1,000 ms each way | 0.75 s, with both leaders at 100 ms | 1 s |
| `sweep-disks` | 12: syncs of 20 to 2,000 ms, or stuck in all files, the Raft log or the tables | 0.22 s | 1 s |
| `stuck-for-good` | 3, while 81 backups were taken one after another | 0.20 s | 1 s |
| `sweep-capacity` | 11: a half or a tenth of the CPU, or a link of 0.2 to 8 Mbit/s | 0.72 s, and 0.97 s in an earlier run | 1 s |
| `calm` | None, for half an hour | 0.22 s, and no election | No election |

**Method.** Each ran at the reference load with 3 confirmers, on one 8-core virtual machine that held all 40 processes and the generator. Its load average was 20 to 40, so
every figure includes waiting for a CPU: the median block was up to 0.13 s over the floor.
[The journal](judging-against-peers.md#runs) has earlier and worse runs. A slow link delays each of the six processes by itself, so they are also far from each other.

**Distant sites.** `distant-sites`, on the same machine, had no election and rejected nothing. Its worst window was 5.1 s over the floor, and its median block 3.5 s. A block needs about ten round trips in a row.

### Narrow links, long links and slow disks

Each row is one run of a devnet with three replicas in each group, 5 s proofs, 40 or 60 s blocks and an S3 mock for its archive, on a busy machine. It accepted 99,000 withdrawals with the longest texts while its builders and its verifier were paused.
Then every node got [the injector's](../docs/faults.md#the-fault-injector) faults, and those woke. The first block was full, with 98,241 legs. Afterwards a ledger, a log, a builder, the verifier and the rpc node were wiped at once.

| Links | Delay each way | Syncs | Archive | All were final after | The last wiped node was ready after |
| --- | --- | --- | --- | --- | --- |
| 1,000 Mbit/s | | | | 32 s | 17 s |
| 300 Mbit/s | 400 ms | | 2 s | 46 s | 16 s |
| 100 Mbit/s | 250 ms | 250 ms | 0.7 s | 60 s | 31 s |
| 1,000 Mbit/s | 500 ms | 1 s | 5 s | 75 s | 60 s |
| 30 Mbit/s | 100 ms | 500 ms | | 112 s | 36 s |
| 10 Mbit/s | | | | 191 s | 43 s |
| 10 Mbit/s | 500 ms | 1 s | 5 s | 305 s | 94 s |

At 500 ms each way, reads at `latest` are marked stale, since [the check of the head](../docs/ethereum-methods.md#reads-never-go-back) has 1 s.

### Half an hour of random faults

```sh
kestrel bench workloads/faults/random.toml --random-faults SEED --builders 3
```

Each run was at the reference load with 3 confirmers, on one 8-core machine that the cluster and the generator kept busy. None broke a promise, left a transaction open or lost a block.
The aimed faults stop a group for up to about ten seconds, which sets the worst window.

| Seed | Window | Faults | Turned away, of 2,702,322 | p50, p99, worst-window p99 |
| --- | --- | --- | --- | --- |
| 11 | A day | 553 | None | 16.4 s, 21.7 s, 26.0 s |
| 21 | A day | 575 | None | 16.3 s, 21.4 s, 25.5 s |
| 31 | 30 s | 561 | None | 16.3 s, 21.3 s, 23.4 s |
| 41 | A day | 587 | None | 16.3 s, 21.2 s, 24.1 s |
| 42 | 30 s | 554 | 336, of which 110 as `busy` | 16.3 s, 21.3 s, 25.3 s, which do not count |
| 51 | 30 s | 557 | 342, of which 319 as `busy` | 16.2 s, 21.2 s, 23.3 s, which do not count |

## Single parts

These are of release 0.2.0, unless they name another.

### What followers cost

`kestrel bench workloads/harrowgate.toml`, once on release 0.2.0, with all 114 processes and the generator on one 8-core VM, which they nearly saturated:

| | Peak memory | Cores |
| --- | --- | --- |
| An active verifier | about 190 MiB | 0.07 |
| A standby | 33 MiB | 0.007 |
| All 114 processes | 14.8 GiB, which counts the program's 20 MiB for each | 7 |

`kestrel bench workloads/faults/verifier-lost.toml --ledgers 3 --logs 3 --rpcs 1 --builders 1` ran on the same VM, at 20,000 transactions a second. An active verifier took 29 µs of CPU for each, and a
standby 0.5. When a twin was killed its standby was ready 8.4 s after it noticed, and the worst window, 0.62 s over the floor, was the run's first.

### The log alone

```sh
cargo run --release -p kestrel-log --example load -- 5 4 400000 110
cargo run --release -p kestrel-log --example load -- 5 8 2000000 110
```

The first runs 5 replicas in one process, and appends 4 million transactions of 110 random bytes at 400,000 a second. The second offers more than they can take. Neither has followers or
an archive. These are the medians of each run's ten parts, in two runs on one 8-core virtual machine, over loopback and with one disk for all five:

| Offered | Taken a second | Time to accept, p50 and p99 | CPU for a record, all five replicas and the client | Bytes that a replica writes for a record |
| --- | --- | --- | --- | --- |
| 400,000 | 394,000 and 395,000, since each part waits for its last answer | 9 to 16 ms, and 22 to 48 ms | 10.6 to 11.1 µs | 178 |
| 2,000,000 | 824,000 and 846,000 | | 7.5 µs | 175 |

### The ledger alone

These figures are of release 0.2.0, on one virtual machine of 8 cores, which runs three replicas and their client.

| With 400,000 allocations, 12,000 edits and 32,000 holds a second, and 64,000 legs in each commit | p50 | p99 |
| --- | --- | --- |
| An edit is answered | 12 ms | 69 ms |
| A submission is answered | 190 ms | 233 ms |

```sh
MIMALLOC_PURGE_DELAY=30000 cargo bench -p kestrel-ledger --bench ledger_load -- 400000 12000 64000 30    # a node sets that delay itself
```

#### 130 million edits

On the same machine, a devnet with `--retain 30s` took 130 million dated edits and no legs, at 95,000 a second. A client of its own created, accepted, topped up, reduced and revoked
allocations with no named drawer, in batches of 400. `workloads/edits.toml` is a slower load of the usual mix. This is one run.

| | After 13 million | After 130 million |
| --- | --- | --- |
| Disk of a replica that does not lead | 1.8 GiB | 2.5 GiB, which is 6 bytes more for each edit |
| Disk of the leader, which keeps old files while it uploads a snapshot | 1.8 GiB | 2.6 to 5.2 GiB |
| Memory of a replica that does not lead | 0.9 GiB | 1.2 to 1.5 GiB, as it has been since 35 million |
| Memory of the leader | 1.4 GiB | 2.6 GiB |
| A replica that has lost its disk votes again, over loopback | | 10 s |
| With every disk lost, [a restore from a folder](../docs/recovery.md#restoring-from-the-archive) answers a bank again | | 41 s |

### Execution alone

The command is `cargo bench -p kestrel-chain --bench execution --` with the arguments in the table.
On release 0.2.0, it gave these figures for the reference mix and 4,000,000 wallets, on an 8-core EPYC VM. They leave out signatures, the network and an rpc node's history. Each is the mean of one run's last three blocks, and the VM's speed varied by a third between runs.

| | tx/s | µs on the executing thread | µs in all |
| --- | --- | --- | --- |
| `builder 4000000 400000 30` | 388,000 | 2.2 | 14.1 |
| The same while its memory first grows, in its first ten blocks | 299,000 | 2.9 | 17.1 |
| `follower 4000000 400000 30` | 427,000 | 2.1 | 12.1 |
| `reference 4000000 30000 12` | 58,000 | 16.3 | 24.1 |

### Raft

The failover is timed by `cargo test -p kestrel-raft --test faults losing_the_leader -- --ignored --nocapture`.
With five replicas and every sync at 500 ms, the first write after the leader's death was answered in 2.4 s and 2.5 s, over loopback on a busy machine.

With an archive, a copy holds only the window. At 10,000 transactions a second and a window of 30 s, a log replica copied 132 MB and vouched 1.1 s after it opened its empty
disk. That is one run of `kestrel bench workloads/faults/wiped-log-replica.toml --retain 30s --verifiers 1`, on one 8-core virtual machine. A day's window takes as long as its bytes do.

On release 0.1.0, from starting on an empty disk to voting took 1.8 to 2.6 s with 1 GB of tables, and 14 to 16 s with 10 GB. That is three runs each, over loopback on a
busy 32-core machine whose disk writes 1.4 GB/s. For 10 GB, the other members' folders were in memory.

```sh
COPY_MB=1000 cargo test --release -p kestrel-raft --test faults from_an_empty_disk -- --ignored --nocapture
```

### The simulation and the independent check

On release 0.2.0, seeds 0 to 9,999 passed. On release 0.3.0, all 23 planted bugs were caught: 18 by the 60 quick seeds, and five by scenarios. So were the 28 that have since been added for mandates and the hold time.

CI makes two short runs. On a build of release 0.3.0, seed 202 passed all 69 checks under `equal-sends slow-machines lagging-readers random --retain 30s`.
[The journal](figures-over-time.md#the-simulation-and-the-independent-check-on-release-020) has longer runs, of release 0.2.0 and before.

## Sections that release 0.4.0 measured again

### Memory over 70 minutes

On release 0.3.0, one run played 1,500 transactions and 3,000 edits a second for 70 minutes, with the archive away from minute 40 to minute 50. It had four cores, which other work shared, so the ledger changed its leader six times.

```sh
kestrel bench workloads/steady.toml --verifiers 1 --ledgers 3 --logs 3 --provers-per-block 1 \
  --retain 30s --dir cluster --archive file://$PWD/cluster/archive &
sleep 2400; mv cluster/archive away; touch cluster/archive
sleep 600; rm cluster/archive; mv away cluster/archive
```

Each figure is the median over a minute of a process's anonymous memory, in MiB, for the largest process of its kind.

| Minute | 10 | 20 | 30 | 40 | 50 | 55 | 60 | 70 | Peak |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| rpc | 473 | 504 | 468 | 469 | 462 | 506 | 496 | 520 | 611 |
| Builder | 119 | 133 | 132 | 125 | 129 | 147 | 151 | 154 | 198 |
| Verifier | 69 | 70 | 75 | 69 | 71 | 76 | 73 | 71 | 108 |
| Log | 100 | 129 | 127 | 111 | 93 | 153 | 125 | 135 | 180 |
| Ledger | 393 | 482 | 573 | 569 | 592 | 725 | 723 | 702 | 900 |

An rpc node's heap stays near 280 MiB, which is almost all its last 128 blocks. Each replica has a cache for its tables' blocks, which had 256 MiB in that run and now has 64.
A ledger's fills as it takes snapshots and sweeps old command IDs. Both wait for the archive, which explains [the step](a-step-in-the-ledgers-memory.md) after its return. `kestrel_raft_tables_cached_bytes` shows how full it is.

### What a record of the log cost

These were measured on release 0.2.0, with `workloads/retention.toml` on three replicas and two rpc nodes, from the nodes' counters and files over 30 s.

| Bytes for each record | At 1,500 a second | At 10,000 |
| --- | --- | --- |
| In the archive | 195 | 165 |
| On a replica's disk, for the window | 220 to 230 | 165 to 170 |
| Sent to each follower | 196 | 164 |
| Written to disk by a replica that does not upload | 850 to 960 | 210 to 230 |

Larger batches compress better, and fill more of each page that is synced. A year at 1,500 a second is thus 9.2 TB in the archive, and a day's window 29 GB on each replica.

### What grew for good in the ledger

This is for a year at 3,000 edits and 120 legs a second, from sizes on release 0.2.0.

| Store | Each | A year | Method |
| --- | --- | --- | --- |
| A replica's disk: ended allocations | 32 bytes, and 20 more with a named drawer | 0.6 TB | That table's size after 130 million edits, of which a fifth ended an allocation |
| A replica's disk: settled IDs | About 48 bytes | 0.2 TB | Counted from the rows, not measured |
| A replica's disk: a `commandId` with no time | About 30 bytes | 2.8 TB, if none has one | The same |
| The archive: segments | 320 bytes an edit or leg | 31 TB | The folder's size after 100 s of `workloads/harrowgate.toml` |
| The archive: entries, unless you delete the old ones | 110 bytes | 11 TB | The same |

A wiped replica copies the first three rows, and a restore loads them, so both take longer as the chain ages. After those 130 million edits, on one 8-core virtual machine, a wiped replica voted again in 10 s, and a restore from a folder answered a bank in 41 s.
At that pace a copy would take a minute after about six days, and a restore ten minutes after about ten.

### What an rpc node's history cost

These are from one run of release 0.2.0 on an 8-core virtual machine, which also held the rest of the cluster and a SeaweedFS server. It was `workloads/retention.toml` with 200,000 wallets, one confirmer and
300 edits a second, for 210 s, with `--retain 30s`. `python3 scripts/time_old_receipts.py DIR/cluster.json` gives the times of 1,000 reads.

| What | Measured |
| --- | --- |
| A node's history, at 10,000 transactions a second | 85 MiB after one minute, and after two |
| A receipt from the archive, p50 and p99 | 11 and 46 ms under that load; 8 and 13 ms without it, after a restart |
| `null` for an unknown hash, p50 and p99 | 8 and 30 ms; 6 and 11 ms |
| A node that has lost its disk answers for all history after | 0.7 s |
| A new node serves after; answers for all history after | 1.4 s; 64 s, which is 33,000 transactions a second |

A year at 1,500 a second is 47 billion transactions in 16 million blocks. This is projected from the bytes that 2.5 million transactions of the reference mix took:

| Store | Bytes a transaction | After a year |
| --- | --- | --- |
| The archive's blocks | 155 | 7.3 TB |
| The archive's index | 17.5 in each of seven sizes of part | 5.8 TB, of which 0.8 TB is in use |
| A node's disk | About 280, within the window | 36 GB for a day, and a catalog of under 20 kB |
| A node's memory | 17.5, for the last 8 blocks | That, and a cache of 32 MiB |

A search would then read about 25 parts, of which 21 at most are in the archive. It reads those at once, and two pages of each in turn, since the pages above are cached. A receipt takes three more reads. So it is
under 50 ms only if the archive answers in under 9 ms. A new node would read 0.8 TB before it could say `null`, and **would need 17 days for all of that year's receipts**, so give it [a trusted catalog](../docs/followers.md#whom-a-node-trusts).

### The payout example

The figures are of release 0.2.0. The runs with faults used a development build, on 32 shared cores that were heavily overloaded. The run without used a release build, with the driver and the whole devnet
on one 8-core virtual machine. In each, every good payment was made exactly once and the books agreed to the last unit.
The times are the good payments', from when each was due until the file had it as paid. The floor is 17 s.
The target without faults is a p99 of 18 s.

| `tests/payout/run` with | Load average | Faults | p50 | p99 |
| --- | --- | --- | --- | --- |
| `--faults` | 119 | 101 workers killed, 17 nodes paused and 17 restarted; 21 late sends, 140 lost replies and 218 stale ones | 24.8 s | 49.1 s |
| `--faults` | 192 | 209 workers killed, 37 nodes paused and 36 restarted; 10 late sends, 68 lost replies and 77 stale ones | 220 s | 316 s |
| `--no-faults` | 8 | | 16.2 s | 17.2 s |

### Smaller figures

- On release 0.2.0 a reference participant kept pace at 20,000 transactions a second, on about two cores of an 8-core VM. From its CPU time, one with eight cores should reach about 60,000.
- On release 0.2.0 a block in flight took a builder about 850 bytes for each transaction, by `cargo bench -p kestrel-chain --bench execution -- builder 4000000 400000 30`.
- Before release 0.2.0, when the log did not compress, `scripts/stored_bytes.sh` showed 530 to 630 bytes for a bad leg in the log's Raft log, and about 150 in Harrowgate's.
- With `builders-capped.toml` and 3 confirmers, release 0.3.0 finalized 6,100 to 6,800 a second of 11,000, in three runs on four cores. Blocks came up to 21 s apart. Every transaction had its outcome within 70 s of the load's end, and with 390,000 sends open an rpc node reached 2.4 GiB.
