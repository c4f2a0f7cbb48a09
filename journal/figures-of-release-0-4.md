# Figures of release 0.4.0

- **Topic:** Measurements
- **Summary:** Every run of that release beside the older figure. The runs found three faults.

**The problem.** Most figures in the manual were of releases 0.1.0 to 0.3.0. The floods and the sweeps of faults had not been timed on an idle machine since 0.2.0, although admission, the transport and the provers' jobs had all been rebuilt.
So they were run again, and this entry has every run. The older figures are from [their own entry](figures-of-releases-0-2-and-0-3.md).

**That found three faults,** none of which a test could show, since no test asserts speed:

1. [A deposed leader kept the provers](bugs/a-leader-that-names-itself.md) for seconds.
2. [A flood of large batches](#floods) got honest payments from the same address shed.
3. [The budget policy](#leg-policies) had stopped keeping up.

Waits are the p99 of the worst 10 s, less the floor of 17 s. Unless a section says otherwise, the build is `1b4bc593`, and the machine is an idle 32-core AMD EPYC without AVX-512.
To fit the time, it ran two clusters on 16 cores each, or four on 8, with one disk between them. The older figures are of other machines, so only large differences mean anything.

## The reference load

| 114 processes | 0.3.0, on 32 cores | 0.4.0, on 16 |
| --- | --- | --- |
| Wait | 0.06, 0.06, 0.06 s | 0.07, 0.06, 0.06 s |
| Until accepted, p99 | 14.5, 16.2, 16.0 ms | **49.9, 46.7, 42.6 ms** |
| Cores, with the generator's 0.5 | | 7.4, 7.2, 7.1 |
| PSS, as the sum of each role's peak in 120 s | | 10.1, 10.1, 10.2 GiB |
| A machine is lost: wait | 0.21, 0.33, 0.18 s | 0.28, 0.15, 0.28 s |
| A machine is lost: longest until accepted | 415, 416, 394 ms | 416, 383, 402 ms |

Acceptance is three times slower. Some of that is [by design](sharing-wake-ups.md). Most is probably the halved machine: with all 32 cores, the same build accepted in 23.5 ms beside 1,000 processes.
That run, `--provers 906` for 40 s, took +0.05 s, 11.6 cores and 19.2 GiB of PSS. The older one took +0.06 s, and 60 GiB that were not counted as PSS.

## Faults

| On 8 cores, with 3 confirmers | 0.2.0 | 0.4.0 | Elections in the ledger and the log |
| --- | --- | --- | --- |
| `sweep-losses` | 0.53 s | 0.40 s | 26, 27 |
| `sweep-links` | 0.75 s | 0.70 s | 8, 9 |
| `sweep-disks` | 0.22 s | **1.78 s** | 6, 6 |
| `sweep-capacity` | 0.72 s | 0.61 s | 5, 4 |

The next three are of `60fded40`, which has the fix, on four cores of a machine with AVX-512 at a load average of 96 to 170.

| Workload | Before | 0.4.0 |
| --- | --- | --- |
| `sweep-disks` | | 0.24 s |
| `random`, with `--builders 3` | 6.4 to 9.0 s in half an hour, on 0.2.0 | 6.56 s in four minutes of seed 61, with nobody turned away |
| `builders-capped`: final of 11,000 a second; the longest gap between blocks; an rpc node's memory | 6,100 to 6,800; 21 s; 2.4 GiB, on 0.3.0 | 6,892; 3.6 s; 1.2 GiB. The worst window was +2.0 s. |

## Floods

Each ran for 40 s on 8 cores, with 3 confirmers and `--ledgers 3 --logs 3`.

| Workload | 0.2.0, s | 0.4.0, s | Shed | Largest builder, verifier, rpc, ledger, MiB |
| --- | --- | --- | --- | --- |
| `heavy-unpaid-1`, `-100`, `-10k` | 0.11, 0.11, 0.16 | 0.07, 0.08, 0.09 | | 369, 250, 503, 609 |
| `heavy-paid-1`, `-100`, `-10k` | 0.16, 0.21, 0.19 | 0.07, 0.11, 0.10 | | 443, 299, 622, 598 |
| `refused-bytes`, `refused-crowd` | 0.13, 0.24 | 0.07, 0.07 | | 463, 351, 727, 576 |
| `log-subscriptions` | 0.19 | 0.06 | | 264, 162, 339, 635 |
| `stalled-bodies`, `idle-connections` | 0.18, 0.15 | 0.06, 0.05 | | 236, 155, 618, 734 |
| `heavy-calls`, `cancelled-replies` | 0.14, 0.16 | 0.06, 0.07 | | 240, 159, 447, 574 |
| `many-allocations` | 0.11 to 0.19 | 0.06 | | 337, 155, 286, 808 |
| `large-batches` | 0.14 | 0.07 | **61 of 59,937** | 243, 159, 620, 580 |
| `all` | 1.48, 1.58 | 0.44 | **49** | 614, 371, 1,368, 939 |
| `all`, for 45 s on the reference deployment and 32 cores | 0.83 | 0.26 | **69 of 67,345** | 686, 385, 1,809, 858 |
| `restarts`, for 100 s | | 0.24 | **147 of 149,819** | 783, 430, 1,486, 805 |

In `restarts` a builder was ready again in 10.4 s, a verifier in 8.2, an rpc node in **17.4**, a ledger in 4.6 and a log in 2.5. The target is 10 s. Release 0.2.0 had 9.1, 4.3, 7.0, 6.6 and 1.8 s, and up to 17.4 s on a build that filled its eight cores, as this run did.

A run that sheds a payment does not count, and earlier releases shed none. The flood and the load come from one address. Once the flood was shed, the gate took less trouble over every batch from that address,
and so shed honest sends that had arrived ahead of their nonces. A smaller run on a busy machine shed 15 of 29,953. A batch that is far smaller than the one that was shed is now spared. On `60fded40` and four busy cores, `large-batches` then shed none of 59,937, at +0.16 s.

## Leg policies

These ran on four cores of a machine at a load average of 176 to 421. The older runs are of release 0.1.0.

| Policy | Wait then | Wait now | Legs settled then | Now |
| --- | --- | --- | --- | --- |
| `hold` | 0.1 s | 0.44 s | 14,049 | 14,046 |
| `rebuild` | 116 s | 117 s | 8,056 | 11,375 |
| `budget` | 15 s | **172 s, and 157,556 of 179,804 were still open at the end, which fails P4** | 48 | 16 |
| `budget`, with the fix | | 25 s, with four elections | | 56 |

A builder predicts Harrowgate's answer to each leg, and a wrong prediction costs a round trip. It did not know the budget, so nearly every leg was one: a block with 1,337 denials took 161 s to seal.
Only a devnet can have that policy. But plotting that run would have flattered holds, so the builder now predicts those denials too.

## Memory and sizes

`steady.toml` ran for an hour on four cores of the same busy machine, beside other runs. It passed with 5.4 million transactions and 10.8 million edits, and a worst window of +2.4 s. [The manual](../docs/performance.md#memory-over-time) has its table.

| | Before | 0.4.0 |
| --- | --- | --- |
| Anonymous MiB at minute 60: rpc, builder, verifier, log, ledger | 496, 151, 73, 125, 723 (0.3.0) | 493, 122, 47, 121, 488 |
| Bytes of a record in the archive, at 1,500 and 10,000 a second | 195, 165 (0.2.0, as below) | 192, 170 |
| Bytes that a log replica writes for one, at 1,500 | 850 to 960 | 410, while the archive was away |
| Bytes of a transaction on an rpc node's disk | About 280 | 192, as it grew while the archive was away |
| Bytes of an edit in the archive: segments, entries | 320, 110 | 325, 115 |
| Bytes of an ended allocation | 32, after 130 million edits | 35, after 9 million |

The three ledgers' folders had 686 MiB together at minute 10, 2,184 when the archive came back, and 1,210 at the end.

`retention.toml` ran for 120 s at 10,000 a second, at +0.14 s, on a devnet with one ledger, one builder and one reference verifier, whose folders were in memory. That verifier took 76 µs for a transaction, and the builder 20.

## The payout example

| | 0.2.0: load average, p50, p99 | 0.4.0, on four cores |
| --- | --- | --- |
| No faults | 8: 16.2 s, 17.2 s | 196: 16.6 s, **19.6 s**. Then at 94: 16.1 s, 17.1 s |
| Faults | 119: 24.8 s, 49.1 s; 192: 220 s, 316 s | 336: 27.0 s, 189 s |

## Statements

A day of a million entries took 3.0, 7.4 and 7.6 s as CSV, camt.053 and camt.054, and 3.8, 7.7 and 7.6 s from the archive, on `60fded40` and four busy cores.
An optimised debug build on three had taken 5.1, 10.1 and 9.8 s, and 7.7, 12.5 and 10.6 s. In that build the command needed 45, 88 and 84 MiB for 100,000 entries, and 52, 88 and 87 for a million.

## The last runs

These are of `022ad87e`, which has all three fixes, on the idle machine. No run shed a payment.

| Workload | Cores | Wait, s | Besides |
| --- | --- | --- | --- |
| `large-batches` | 8 | 0.11 | Acceptance had a p99 of 145 ms, where the first run had 68. |
| `heavy-paid-10k`, `refused-crowd`, `idle-connections` | 8 | 0.11, 0.07, 0.06 | |
| `all`, twice | 8 | **0.56**, 0.42 | The target is 0.5 s. |
| `restarts` | 8 | 0.22 | Ready again: builder 8.2 s, verifier 5.3, rpc 6.1, ledger 3.2, log 1.7 |
| `machine-lost` | 16 | 0.22 | Accepted within 411 ms |
| `contracts-20k`: p99 of payments, and of deferred calls | 16 | 0.14, 2.13 | Release 0.2.0 had 0.16 and 2.1 s on 32 cores. In the first phase they were 0.08 and 2.49 s. |
| 20,000 a second with a reference participant | 16 | 0.14 | The three verifiers took 3.9 cores together. |

## Not run again

These left the manual: half an hour of random faults, the faults at 100,000 a second on thirty machines, the ledger after 130 million edits, old receipts from an S3 server, a new rpc node's pace through old blocks, and the memory of a block in flight.
