# Figures of release 0.6

- **Topic:** Measurements
- **Summary:** Every run of release 0.6.0 beside 0.5.0 on one machine. It commits about 1.4 times as much, but no run of five minutes held its rate, and stock wallets miss their targets.

[Performance](../docs/performance.md) has the current figures and their commands. These are all the runs behind them, with what went wrong.

Three otherwise idle 32-core AMD EPYC virtual machines without AVX-512 were used, one after another. Machine A ran `ecce557d`, B ran `bac82449`, and C ran `1d223cec`, which has the release's code.
Each also ran release 0.5.0 (`cffc3f29`), under the newer build's generator. Every run had a new seed. "Stolen" is how long the machine's cores waited for the host's, summed over the run.

## The reference load

Machine B ran the three builds in turn, three times. [The manual's table](../docs/performance.md#the-reference-load) has all nine runs. This is where the CPU went, in µs a transaction, with edits included.

| Build | Verifiers | Ledgers | Logs | rpc nodes | Builders |
| --- | --- | --- | --- | --- | --- |
| 0.5.0 | 2,052; 2,075; 2,185 | 1,319; 1,315; 1,465 | 533; 528; 585 | 517; 515; 575 | 183; 183; 195 |
| 0.6.0 | 1,494; 1,577; 1,621 | 1,144; 1,179; 1,259 | 619; 650; 689 | 460; 483; 520 | 177; 186; 198 |

The wait did not change, as it was already at the floor. Verifiers take a quarter less. The logs take a fifth more, probably because their leader now checks signatures. An edit's answer got slower, from 22 to 37 ms at p99, and we did not find out why.
The target of 4 cores is 2,670 µs. Everything but the verifiers already takes 2,430 to 2,700, so faster execution alone cannot reach it.

## The highest rate

First came rising steps of 14 s on A, and of 12 s on B.

| Machine | Build | Held | Not held |
| --- | --- | --- | --- |
| A | 0.5.0 | 50,000 at +0.17 s; 62,000 at +0.26; 74,000 at +0.59 | 86,000, 98,000 and 110,000. It committed at most 80,800. |
| A | 0.6.0 | 70,000 at +0.20 s; 85,000 at +0.28; 100,000 at +0.44 | 115,000 at +1.18 s, with nobody turned away; 130,000 and 145,000. It committed at most 111,900. |
| B | 0.5.0 | 62,000 at +0.25 s; 69,000 at +0.77 | 76,000, 83,000 and 90,000. It committed at most 69,800, with 77 s stolen. |
| B | 0.6.0 | 86,000 at +0.26 s; 96,000 at +0.37; 106,000 at +0.66 | 116,000 at +1.31 s, with nobody turned away; 126,000. It committed at most 111,400. |

Then each run had one rate, in this order. All passed their closing checks.

| Machine | Build | Offered | For | Wait | Committed | Turned away | Until accepted, p99 | Cores | Stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| B | 0.5.0 | 69,000 | 90 s | +0.29 s | 68,921 | 0 | 0.14 s | 23.2 | 2 s |
| B | 0.6.0 | 106,000 | 90 s | +1.97 s | 99,726 | 548,409 | 1.72 s | 25.5 | 2 s |
| B | 0.5.0 | 73,000 | 90 s | +0.63 s | 73,007 | 0 | 0.22 s | 24.7 | 10 s |
| B | 0.6.0 | 100,000 | 90 s | +1.08 s | 99,815 | 0 | 1.05 s | 25.2 | 2 s |
| B | 0.5.0 | 73,000 | 300 s | +1.89 s | 71,830 | 318,242 | 0.59 s | 25.4 | 16 s |
| B | 0.6.0 | 94,000 | 300 s | +1.95 s | 92,896 | 268,937 | 1.46 s | 24.7 | 12 s |
| C | 0.6.0 | 87,000 | 300 s | +2.36 s | 86,303 | 176,813 | 1.61 s | 24.5 | 79 s |
| C | 0.5.0 | 67,000 | 300 s | +1.25 s | 65,872 | 311,362 | 0.60 s | 24.2 | 227 s |

The first version (`6af06e9`) ran between those of B, with its own generator, 1,000,000 wallets, 3,000 edits a second and no archive. For 40 s each, it held 12,000 at +0.12 s, 15,000 at +0.17 s and 18,000 at +0.16 s. Its limit was not reached.

| µs a transaction | rpc nodes | Verifiers | Builders | Ledgers | Logs | Generator |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 at 73,000 for 300 s | 113 | 94 | 56 | 46 | 24 | 13 |
| 0.6.0 at 94,000 for 300 s | 81 | 69 | 35 | 36 | 30 | 11 |

**What stands in the way.** Both releases begin to shed when 24 to 27 of the 32 cores are busy. At 263 µs a transaction, 120,000 a second needs 31.6 cores. So such a machine needs a fifth less CPU for each transaction, and over half of it goes to the rpc nodes and the verifiers.

**A wrong guess.** We took the best short step for a rate that would nearly last, and came down by about 6% after each failure. Four runs later there was still no held rate, and no time for another. A last run on a fourth machine, at 78,000, did no better: +2.96 s, with 2.9% turned away, 22.7 cores busy and 296 s stolen.
So the shedding does not follow the rate, and **0.6.0 did not hold the 78,000** that [0.4.0 held for five minutes](figures-of-release-0-4.md) on another machine. Release 0.5.0 did not hold even 67,000 here.
The host was busy during the two runs on C, but hardly during those on B. We kept no record of when in a run sends were shed, so a periodic cause, such as a checkpoint, is neither shown nor ruled out. That is the next thing to look at.

## Leaders at a peak

One run each on A, of `leaders-at-a-peak.toml` at 80% of the best step. Nobody was turned away. Each cell has the waits for the ledger's leader, the log's leader and the lead builder.

| Build | Rate | Frozen | Slowed | Killed | Wrong predictions |
| --- | --- | --- | --- | --- | --- |
| 0.5.0 | 59,200 | +0.22, +0.51, +0.37 s | +0.64, +0.64, +0.30 s | +0.21, +0.16, +0.14 s | 205 |
| 0.6.0 | 80,000 | +0.21, +0.20, +0.44 s | +0.24, +0.80, +0.25 s | +0.27, +0.59, +0.20 s | 0 |

## Three sites

One run each on A, at 50,000 a second with one participant. The host stole 109 s from the run of 0.5.0, and 259 s from that of 0.6.0. Each cell has the wait, the sends turned away, and an edit's p99.

| Build | First 20 s | The 18 s before the cut | Cut off, 60 s | Back, 22 s |
| --- | --- | --- | --- | --- |
| 0.5.0 | +0.30 s; 0; 0.32 s | +0.77 s; 1,272; 0.31 s | +1.52 s; 130,045; 1.61 s | +0.79 s; 0; 0.75 s |
| 0.6.0 | +0.35 s; 0; 0.26 s | +1.28 s; 0; 0.34 s | +1.19 s; 33,395; 1.48 s | +0.70 s; 0; 0.57 s |

The second column's payments were in flight at the cut. Release 0.5.0 made 506 wrong predictions against 1, but did not collapse, so this load is not the baseline that `edits-with-a-site-lost.toml` is meant to be. That file was not run.

## Stock wallets

One run each on A, three or four side by side on cores of their own. The figures are payments that became final, by when they were sent, so they include a backlog that was worked off later.

| Workload | Offered, in thousands a second | 0.6.0 | 0.5.0 |
| --- | --- | --- | --- |
| `overload` | 3, 5, 7, 10, 20, 3, 3 | 2,992; 4,981; 5,724; 5,861; 4,144; 2,593; 3,020 | 2,968; 1,331; 645; 0; 5; 5; 5 |
| `full-front` | 4, 7, 10, 14, 24, 4, 4 | 3,976; 7,036; 5,786; 3,754; 3,052; 3,925; 3,989 | 3,957; 817; 7; 57; 42; 26; 30 |
| `full-rpc` | 3, 7, 10, 14, 26, 3, 3 | 2,988; 6,995; 9,952; 11,118; 7,809; 3,016; 2,983 | 3,029; 6,964; 3,911; 17; 25; 2; 5 |
| `full-chain` | 3, 7, 15, 3, 3 | 2,997; 7,009; 13,965; 3,003; 2,973 | 2,994; 6,838; 2,256; 0; 0 |

Release 0.6.0 passed its checks in these four. Release 0.5.0 failed P4 and P8 in each, with 19, 9, 11 and no payments open. The script keeps only the promises' names, so we do not know which rules those were.
In `full-chain`, 0.6.0 accepted far more than its builder's link could carry, and so waits rose to 47 s where it should have shed.

| µs a payment, at the front and the rpc node | 0.6.0 | 0.5.0 |
| --- | --- | --- |
| `reads` at 1,200 a second, on C | 548 and 370 | 1,079 and 592 |
| `reads` at 3,000 | 409 and 245 | It finalized 674 a second, and turned 77% away. |
| `tls` at 500 | 2,114 and 902 | 5,571 and 835, with a p99 of +7.6 s |

**The stall failed three times.** On A, 0.6.0 turned away 40,049 of 269,435, left 5,827 open, and broke P4 and P8. No wallet downloaded over 11 kB. Release 0.5.0 had not finished after 330 s.
On C we gave it a drain of 200 s, only to learn whether the checks would then pass. They did not: 103,076 were turned away, waits reached 380 s, 2,323 accepted payments had no outcome, 1,392 sends had no answer, and the node answered no status query for 30 s.
Those three breaches of P4 are late answers. We did not keep the rest of the list, so we ran it a third time, with a drain of 120 s. It turned 20% away, and its whole list was 12 payments with no outcome, no answer to status queries, and books that could not be read.
So every breach was a missing answer, and no check that ran found a wrong one. The checks of balances and of stock wallets' receipts need those books, and [have still not run](a-full-node-after-a-stall.md).

## Deadlines with 40 participants

[The manual's table](../docs/performance.md#with-deadlines) has the three runs on C, none of which broke a promise. The sweep, which [once expired 50,245 payments](deadlines.md), now expires none.
With the leaders' site killed, frozen and cut off, the waits were +1.26, +3.26 and +2.96 s. No block was late, and yet four transactions were refused as `expired`. We did not keep their history, so the cause is unknown.

`deadlines.toml` with 40 participants and `--verifiers 1` ran once on A. It kept 27 cores busy on average, 1.1 million transactions were open for at least 50 s, and the step that restarts the provers came 22 s late. We ended it after 380 s, with no report.
By the costs above, forty verifiers at 30,000 a second need about 27 cores for themselves, so this says nothing about deadlines. It needs several machines.

## Not measured

- No change's own gain was measured here, and nothing was run with AVX-512.
- Stock wallets, leaders and sites have one run each, where the rule is three.
- No run compared a chain with deadlines and one without, or froze a bank under a deadline.
