# Figures over time

- **Topic:** Measurements
- **Summary:** Earlier figures, commit by commit.

Measured on one 32-core machine, one run each. [Performance](../docs/performance.md) has the current figures.

| Commit | Load | Worst-window p99 | `busy` | µs a transaction: rpc, verifiers, builders |
| --- | --- | --- | --- | --- |
| 1d7587f | 50,000 a second for 40 s | 24.8 s | 13% | 203, 212, 90 |
| bb4619d | The same | 20.2 s | none | 164, 155, 71 |

Native transfers held 70,000 a second on 87e601b, its highest step, and 90,000 on 3147d95.

- **The slow stage moves.** Past the limit on bb4619d, confirming and committing had a p99 of 9 s. On 3147d95 it had 0.9 s, and sealing 8.7 s.
- **A short phase's `committedPerS` misleads when commits bunch.** It read 275,000 in a phase that offered 75,000. An overload sized
  from it offered 551,000 a second by mistake. Every accepted transaction still ended, but the generator ran 50 s late.
- **An average hid a sag.** Overload on 3147d95 averaged 87% of 50,000 a second, and ended at 64%.
- **A ladder must pass the limit.** anvil's highest step held was 25,000, 15,000 and 20,000 in three identical runs.

## Two things that 5bc82e2's runs left open

Both guesses below were wrong or half right: see [cheap rewinds](cheap-rewinds.md) and [the tail of an answer](tail-of-an-answer.md#the-real-cause).

- **Short runs flattered 50,000 a second.** For 30 s, 56c4624 was 0.73 s above the floor. For 60 s on another machine, 5bc82e2 was 2.1 to 3.8 s above,
  and each worst window began at 49 or 50 s. That is too regular for noise. Periodic work, such as checkpoints or the filing of staged rows, is the
  guess; it has not been profiled. (87e601b was 2.1 s above for 30 s, at 638 µs a transaction against 541 now.)
- **The slowest accepts and edits got slower.** At the reference load their p99 was 20 to 23 and 22 to 23 ms on 87e601b, and is 27 to 30 and 34 to 38 ms.
  Other workloads had about 20 and 22 ms on 23fcfa5, and 24 to 29 and 29 to 33 ms on 3147d95. Between those two lie the end of the verifiers' low priority (42cd577)
  and the change that cut the tail on a busy machine (426a711), which are the ones to time apart.

## Half hours of random faults that are no longer current

Seed 2 on `9003530` turned 0.14% away, mostly when one rpc node was lost while the other was catching up, and seed 4 on `59c51a6` 0.013%. Neither broke a promise.
Their worst windows, 45 and 42 s, came in the first three minutes, when the machine was short of CPU.

## Release 0.1.0 on separate machines

### The highest rate

Sixteen 8-core machines: five with a ledger, a log and four provers each, 2 builders, 4 verifiers for 3 confirmers, 4 rpc nodes and the generator.
The load was `100k.toml`: 100,000 transactions and 12,000 edits a second, from 4,000,000 wallets, 8% with a leg. These are all the runs, in order.

| Commit | Transactions before | For | Finalized a second | Turned away | p99 | p99 of the whole run |
| --- | --- | --- | --- | --- | --- | --- |
| `ce1f63d` | None | 50 s | 99,900 | None | +0.93 s | +0.77 s |
| `ce1f63d` | 10 million | 300 s | 99,900 | None | +1.34 s | +0.74 s |
| `ce1f63d` | 40 million | 100 s | 88,500 | 11% | Does not count (+1.16 s) | |
| `99ef9f4` | None | 300 s | 95,900 | 3.8% | Does not count (+5.08 s) | |

The target is five minutes within 1 s of the floor, and it is **missed**: one of two such runs held the rate, and its worst window was 0.34 s over.
That window was the first, in which the generator itself stalled for 0.8 s; `99ef9f4` removes the cause that was found.

In the last two runs the builders kept up, and one or two rpc nodes received the log seconds late and turned sends away. In the third, the log replica
that they probably read from was behind; followers now [leave such a replica](../docs/followers.md), which has not been tried at this rate. In the fourth, one rpc node's appends timed out too,
which points to its network. In both, the machine with the log's leader lost up to 1.6 cores to its host.

With 40 confirmers, the older `63802c3` carried 50,000 a second for 50 s at +0.98 s. No higher rate has been tried with them.

| In the fourth run | Cores | Of which the executing thread | Memory |
| --- | --- | --- | --- |
| Leading builder | 2.5 | 0.58 | 6.9 GiB |
| Other builder | 2.2 | 0.48 | 6.8 GiB |
| Verifier | 2.3 | 0.26 | 5.4 GiB |
| rpc | 3.0 | 0.31 | 8.1 GiB |
| Log: leader, followers | 1.6, 0.4 to 0.9 | | 0.9 to 1.5 GiB |
| Ledger: leader, followers | 1.1, 0.8 to 1.0 | | 2.0 GiB |

In the second run, the medians were 0.04 s to accept, about 0.3 s from the cut to the proposal, 0.15 s to confirm and commit, and 0.14 s to tell the wallet.

### A long history

The same chain as the first three runs above, at `ce1f63d` and 50,000 a second. Each column is 30 s undisturbed, then 35 s in which a builder that did not lead, a participant's
second verifier and an rpc node were killed together, then 40 s in which the same three returned on empty disks.

| | After 5 million transactions | After 49 million | Target | |
| --- | --- | --- | --- | --- |
| p99, undisturbed | +0.31 s | +0.38 s | The same | 0.07 s more |
| Restart of a builder, a verifier | 5.0, 9.6 s | 8.4, 9.5 s | 10 s | met |
| Restart of an rpc node | 15.4 s | 17.5 s | 10 s | **missed** |
| p99 during those restarts | +0.44 s | +0.43 s | | |
| A new builder, verifier, rpc node | 16.0, 15.4, 16.2 s | 14.0, 15.0, 19.1 s | 60 s | met |
| p99 while they joined | +0.35 s | +0.43 s, and 0.7% turned away | Undisturbed | **partly** |
| Memory: builder, verifier, rpc | 6.1, 5.5, 8.1 GiB | 7.0, 6.1, 8.6 GiB | Grows with live state | met |
| Memory: log, ledger | 0.8, 1.6 GiB | 1.1 to 1.5, 2.6 to 2.8 GiB | The same | |

Between the columns, the gateway's state grew by 3.5 million withdrawal IDs, and the ledger's by two more runs' 800,000 allocations. Memory includes what the
bursts of 100,000 a second left with the allocator. The sends were turned away by the new rpc node, which opened its port while still behind; it now waits up to 15 s for that to end.

A restart under load is mostly the 17 s of blocks in flight, which the node executes again while more arrive. An rpc node also reads back its history's journal, which took 3 s and has since been halved in size.
At 1,500 a second, after 54 million, the same three nodes restarted in 2.5, 2.9 and 6.0 s. That rpc node had fetched only a fifth of its history again.
About then one log replica filled its disk and stopped, as it should. The run broke no promise.

## The first build of protocol version 2, at b7e7850 and just before

Three rounds, each of release 0.1.0 and then 0.2.0, on a machine without AVX-512 IFMA. Each release ran the reference workload for 30 s, and then
`50k.toml --verifiers 1` for 24 s. In each round 0.2.0 then ran one of the [further workloads](#contract-legs-and-bad-legs).

**The host was contended in every round**, most in the first, and more during the runs of 0.2.0. So these runs do not show how much of a difference in time is the release's own.
The waits below cover a release's whole round, and are not known for each workload.

| | 0.2.0 | Release 0.1.0 |
| --- | --- | --- |
| CPU-seconds that the machine waited for its host | 1,941, 507, 853 | 693, 174, 93 |
| Length of the round | 355, 246, 420 s | 189, 147, 172 s |

### The reference workload

1,500 transactions a second from 400,000 wallets, 8% with a leg, beside 3,000 edits a second, with 40 confirmers: 114 processes.

| | 0.2.0 | Release 0.1.0 | Target | 0.2.0 met it in |
| --- | --- | --- | --- | --- |
| Until final, p99 of the worst 10 s | 17.220, 17.074, 17.062 s | 17.147, 17.061, 17.060 s | 17.1 s | Two of three |
| Until accepted, p99 | 171, 82, 63 ms | 47, 19, 16 ms | 25 ms | **None** |
| Until a bad leg is `refusing`, p99 of 35 | 410, 115, 43 ms | 137, 38, 130 ms | 250 ms | Two of three |
| Until an edit is answered, p99 | 216, 83, 70 ms | 49, 20, 15 ms | 25 ms | **None** |
| CPU-seconds of all nodes | 533, 532, 510 | 489, 397, 376 | | |
| Of which the ledger | 141, 155, 148 | 103, 92, 87 | | |
| Peak memory, summed | 36.6, 36.2, 36.3 GiB | 36.6, 36.5, 36.4 GiB | | |

No block was discarded, and no refusal was unexplained. The target of being no slower than release 0.1.0 was **missed**: in every round, 0.2.0 used more CPU,
and its p99 for accepting a send or answering an edit was about four times as long.

### 50,000 a second

The reference mix from 4,000,000 wallets, with 12,000 edits a second and 3 confirmers.

| | 0.2.0 | Release 0.1.0 |
| --- | --- | --- |
| Finalized a second | 34,500, 41,700, 49,900 | 36,800, 49,900, 49,900 |
| Turned away | 29%, 16%, none | 26%, none, none |
| Worst-window p99, which counts only with none turned away | 27.12, 25.08, 17.39 s | 22.54, 19.11, 18.00 s |
| Until accepted, p99 | 7,544, 660, 169 ms | 771, 420, 303 ms |
| CPU-seconds of all nodes | 652, 621, 640 | 534, 612, 638 |
| Peak memory, summed | 36.5, 36.4, 36.8 GiB | 35.8, 39.1, 38.6 GiB |

The target is 50,000 within 1 s of the floor, in under 64 GiB. 0.2.0 **met it in one run of three**, and was slower than release 0.1.0 in the other two.
Release 0.1.0 missed it in all three, the last by 4 ms. No block was discarded.

### Contract legs and bad legs

One run of each, on 0.2.0 only. Neither discarded a block or had an unexplained refusal. The third round ran the [payout example](../examples/payout/README.md#test).

`contract-legs.toml` ran for 30 s in the second round. The worst-window p99 was 17.06 s, and the target is 17.25 s. A bad leg was `refusing` within 200 ms,
and the target is 250 ms. Revocations wait for legs in flight, and their p99 was 16.1 s.

`dependent-bad-legs.toml` ran in the first round, the most contended. Each 20 s phase but the first has a burst of 10,000 bad legs.
The target for ordinary payments is 17.5 s, and it was **missed behind every burst**. The worst-window p99 was 18.52 s, and memory peaked at 57 GiB.

| Burst | Ordinary payments until final, p99 | The burst until `refusing`, p99 |
| --- | --- | --- |
| None | 17.27 s | |
| `counter` | 17.85 s | 0.31 s |
| `varying_allocation` | 18.37 s | 2.37 s |
| `varying_amount` | 17.63 s | 2.32 s |
| `false_claim` | 17.98 s | 0.61 s |
| `repeated_id` | 18.42 s | 2.65 s |

## Random faults before the half-hour runs of 0.2.0

Four runs of 2c696ba, of eight minutes each (seeds 11 to 14), at the reference rate with 3 confirmers on 8-core machines,
broke no promise and left nothing open. Their worst-window p99 was 22.4 to 23.6 s, and one turned 82 sends away as `busy`.

The table has single runs of release 0.1.0, whose schedule had no aimed faults, failed syncs, clock leaps or slow machines. They are at the reference load, with all 40 confirmers, on one 32-core machine that other work often filled. The cluster's
115 processes used 12 to 15 cores, up to 59 GiB of memory and about 25 GB of disk.

| Seed | Faults | Promises broken, and left open | `busy` | p50, p99, worst-window p99 |
| --- | --- | --- | --- | --- |
| 11 | 462 | None of 2,702,321 | None | 16.1 s, 17.4 s, 19.9 s |
| 2 | 481 | None of 2,702,322 | None | 16.2 s, 17.9 s, 27.8 s |

## The simulation and the independent check on release 0.2.0

Of the simulation's seeds 0 to 9,999, one failed. Seed 2269 found that a transaction could stay `refusing` after a rebuilt block had included it.
Since that was fixed, all of them have been run again, and pass. All 23 planted bugs are caught: 19 by the 60 quick seeds, and four by scenarios.

In the independent check, on one overloaded machine, seeds 1, 201, 203 to 205, 207 and 208 passed all 64 checks, and all 108 doctored records were caught. They covered CI's scenarios,
`past-the-window` between two spells of `random`, `standbys`, `deposed-leaders`, `damaged-blobs` and `resends`. Seed 202 added `equal-sends` and `slow-machines`, and passed 63:
the log's time [lagged](../docs/replication.md#time) by 0.3 s from its start, and `timestamps_keep_their_rules` allows 0.25 s.
`one-by-one` under a crowd of 3,000 a second passed on an earlier build. `snapshots` and `old-journal` last passed before protocol
version 2, as did the check on [five machines](figures-of-releases-0-2-and-0-3.md#three-sites), under real partitions and power cuts.

## Earlier builds of 0.3.0

These passages stood in the manual's pages on performance and faults, until later runs replaced them. In order, they are the reference load and a lost machine beside 0.2.0, half an hour's memory in MiB with the archive away from minute 5 to 15, and narrow links.

    | Wait, as the p99 of the worst 10 s | 17.07, 17.05, 17.05 s | 17.06, 17.06, 17.06 s |
    | Wait for acceptance, p99 | 17.8, 16.8, 16.3 ms | 16.3, 15.9, 15.9 ms |
    | The machine's CPU seconds | 1,755, 1,655, 1,623 | 1,717, 1,913, 1,777 |
    | The ledgers' peak memory | 2,791, 2,905, 2,933 MiB | 2,563, 2,482, 2,566 MiB |
    | The logs' peak memory | 544, 499, 525 MiB | 533, 542, 526 MiB |
    | Wait, as the p99 of the worst 10 s | 17.11, 17.10, 17.09 s | 17.24, 17.08, 17.07 s |
    | Longest wait for acceptance | 391, 404, 403 ms | 419, 392, 393 ms |
    | Longest wait for an edit's answer | 1.02, 1.01, 1.01 s | 1.02, 1.01, 1.01 s |
    | Minute | 5 | 10 | 15 | 20 | 25 | 30 | Peak |
    | --- | --- | --- | --- | --- | --- | --- | --- |
    | rpc | 455 | 441 | 440 | 477 | 463 | 472 | 534 |
    | Builder | 120 | 118 | 121 | 126 | 129 | 131 | 139 |
    | Verifier | 63 | 64 | 64 | 68 | 68 | 68 | 95 |
    | Log: the leader | 98 | 77 | 74 | 102 | 104 | 104 | 137 |
    | Log: the others | 70 | 68 | 68 | 77 | 81 | 99 | 119 |
    | Ledger: the leader | 314 | 222 | 230 | 546 | 578 | 595 | 688 |
    | Ledger: the others | 221 | 219 | 223 | 340 | 367 | 408 | 498 |
    | Links | Syncs | Archive | Legs | Accepted after | Final after a further | The last wiped node was ready after |
    | --- | --- | --- | --- | --- | --- | --- |
    | 10 Mbit/s, with 20 s blocks | | | 102,000 | 4 s | 192 s | 34 s |
    | 10 Mbit/s, 500 ms each way | | | 18,000 | 21 s | 50 s | 17 s |
    | 10 Mbit/s, 500 ms each way, in two runs | 1 s | 5 s | 18,000 | 24 and 27 s | 55 and 53 s | 55 s |
