# The rate on thirty machines

- **Topic:** Measurements
- **Summary:** Parts that each carry 400,000 a second make a cluster that carries about 200,000, and why.

**Problem.** Each part had been made to carry 400,000 transactions a second by itself: the log 820,000, one `Chain` 390,000, and the ledger a commit of 64,000 legs. We expected the
cluster to follow. It does not, and this entry records how far it gets and where the time goes, so that the next step starts from the cluster and not from a part.

All runs are on rented 8-core VMs, with four generators, 4,000,000 wallets, 12,000 edits a second, 3 confirmers and an S3 archive. Each is one run. A wait is the worst generator's worst window, less the floor.

| Commit | rpc nodes | Offered a second | Result |
| --- | --- | --- | --- |
| 5a55297 | 7 | 200,000 for 60 s | Collapsed after 20 s. One rpc node left 3.1 million sends in doubt, and their resends searched the archive. A third of the load was refused or turned away. |
| 14c0740 | 7 | 170,000 for 60 s | +2.5 s at the one generator that was read, which had 673 sends turned away. Edits' p99 was 762 ms. |
| 2c9d6b7 | 7 | 100,000, 150,000, 200,000 and 250,000, for 40 s each | +0.62 s; +1.30 s; +2.9 s with 0.5% turned away; 188,000 finalized. The archive's server was probably full for part of it. |
| fa1b4df | 12 | 200,000 to 400,000, in steps of 30 s | Up to about 230,000 finalized, and about 70,000 once 350,000 were offered |
| fa1b4df | 12 | 150,000 for 300 s | +1.17 s in the first window, and none turned away. Edits' p99 was 126 ms. |

Release 0.1.0 held 100,000 for five minutes at +1.34 s, and peaked at about 140,000.

## Where the time goes

At 150,000 a second the median block is 0.8 s over the floor, at the generator that was read in full. Sealing, as an rpc node sees it, takes 0.33 s, of which the proof hides 0.22 s. Confirming and committing take 0.11 s, and **telling the wallet 0.56 s**.
That last stage grows with the block, and each generator reads every outcome of the chain from three nodes. We have not yet split it between the node and the generator.

| Role | Alone, µs a transaction | In the cluster | Busiest thread when overloaded |
| --- | --- | --- | --- |
| Lead builder | 14 | 22, as the mean of both | The executing thread, at 98% |
| Verifier | 12, and 5 for signatures | 25 | The executing thread, at 63 to 91% |
| rpc | 12, and about 9 to follow | 30 | None over 55%, but the machine was 89% busy |
| Log, ledger | | 6, 10 | Under 50% |

So two limits arrive together, at a little over 200,000: the lead builder's one thread, and the whole of an rpc node's machine. More rpc nodes do not help the second, since each follows the whole chain.
At 14c0740 the lead also executed 12% of its records twice, because each of 114 wrong predictions rewound a round trip's worth. On an rpc machine, 11% of the time went to the kernel's clearing of fresh pages.

## Faults

At 100,000 a second with 7 rpc nodes, aed89ff turned nobody away. It gave +1.24 s in a cold start with no fault, +0.97 s with both leaders cut off, +1.04 s for the lead builder, +1.66 s for an rpc node, and +1.53 s for a verifier's power loss.
That run's final checks failed, because the bench asked about thousands of archived transactions at once and got no answer. It also showed that an rpc node which returns took committed blocks for lost. Both were fixed before
the runs in [Scale](figures-of-releases-0-2-and-0-3.md#faults-at-a-high-rate). There a fault adds 0.3 to 0.5 s, so the misses are mostly the 0.7 s that the load costs with no fault.

## What we got wrong

- **We took a benchmark of one part for the process.** The executing thread costs 2.2 µs alone and over 4 in the cluster.
- **Standbys do not save where it matters.** At 14c0740 every standby woke within 16 s, because a start would no longer fit in a proof. They now wake only if their machine has room. With a machine each they still do. With 40 confirmers at up to 75,000 a second,
  all 80 took 1,375 µs, where 610 to 720 had been projected from 20,000 a second.
- **We nearly reported that run as 150,000 a second.** One of its two generators had missed the start, and the other's report looks the same either way. Read every generator's report.
- **A second run on one chain looked like a lost edit.** Its creates were answered `busy`, since the first run's 800,000 allocations had filled the ledger's live state. The bench resends them and reports only that they had no answer.
- **On one 32-core machine, 50,000 a second became slower** than in release 0.1.0, with a third more CPU in the rpc nodes. Three runs of four turned sends away, and most of the added wait came before acceptance. We have not profiled it. The deleted prefaulting is one suspect.

## What to try next

1. An rpc node that applies the builder's diffs, or follows only a share of the senders, in place of executing and indexing everything.
2. Turning a send away before its signature is checked. Overload now spends the rpc nodes' cores on sends that they then reject.
3. Judging legs off the lead's executing thread, and rewinding only what depends on a denied leg.
4. Outcomes that a client can read by sender, and that go out in pieces as they are rendered.
