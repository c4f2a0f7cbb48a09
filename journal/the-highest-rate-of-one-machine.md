# The highest rate of one machine

- **Topic:** Measurements
- **Summary:** One machine's rate and CPU beside 0.3.0's, and the profile behind each miss.

**Problem.** The aim is twice release 0.3.0 on one 32-core machine, with 3 confirmers and 4,000,000 wallets, within 1 s of the floor. Nobody had measured that since [the cheap gains](rooflines-of-the-executing-nodes.md).

**Method.** `scripts/highest_rate.py` plays steps of the reference mix beside 12,000 edits a second, with an archive, and reads every thread's CPU. The machines were idle 32-core AMD EPYC (Zen 3) VMs, with AVX2 and no AVX-512.
Each row is one step of 20 to 24 s. The last two groups shared a machine, and the first had another.

| Build | Offered | Wait | Cores | 2 rpc | 3 verifiers | 2 builders | 5 ledgers | 5 logs | Generator |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before this entry | 60,000 | +0.34 s | 21.3 | 108 | 95 | 49 | 59 | 30 | 14 |
| | 70,000 | +0.72 s | 25.5 | 117 | 106 | 52 | 48 | 27 | 13 |
| | 80,000 | 9% turned away | 27.7 | 119 | 103 | 50 | 38 | 23 | 12 |
| After | 72,000 | +0.63 s | 23.7 | 102 | 88 | 50 | 50 | 26 | 12 |
| | 80,000 | +2.13 s, 60 sends turned away | 27.5 | 116 | 96 | 56 | 40 | 25 | 10.5 |
| | 88,000 | 21% turned away | 27.2 | 100 | 86 | 51 | 38 | 21 | 11.5 |
| Release 0.3.0 | 34,000 | +0.36 s | 24.7 | 231 | 202 | 99 | 118 | 49 | 25 |
| | 40,000 | +0.52 s | 26.5 | 217 | 199 | 95 | 90 | 42 | 20 |

CPU is in µs for each send offered, so a row that turns some away looks cheaper than it is. The highest rates held are 1.8 to 1, and release 0.3.0 was offered no more than 40,000. **The aim was missed.**

Two things make these rows rough. A step's last 17 s become final under the next step's load, which flatters a run's last step and harms the others. And 60,000 a second took 21.3 cores as a run's first step and 24.7 as another's third,
since a first step has few commits, checkpoints or frees.

## The roofline

Every build saturates near 27.5 cores. At 84,000 a second that allows 327 µs a transaction, and the cluster takes 344.

| For each process, in µs | Builder | Verifier | rpc |
| --- | --- | --- | --- |
| [The floor with AVX2](rooflines-of-the-executing-nodes.md#the-floors), on a Zen 5 | 11.6 | 18.6 | 24.3 |
| At 80,000 a second, on this Zen 3 | 28 | 32 | 58 |
| Of which sealing; speculating; executing, before this entry | 10; 6; 4 | 9; 5.5; 3 | 8.5; 5; 3 |

Seven processes each execute and seal every block, which is about 125 µs together. Signatures are about 65, and the replicas 65. Outside Keccak and the curve arithmetic, no function has a twentieth of any role.

## What was changed

The changes ran together, and on another machine than the build before them. Each gain is read from the role that it touches, with the builders as a control.

| Change | What it gains |
| --- | --- |
| [Affine sums](sums-that-share-a-division.md) | A quarter of a signature check. For each send accepted at 80,000, verifiers went from 113 to 96 µs, while builders stayed at 55. That includes the next row. |
| A large verifier keeps freed memory for 30 s, not 4 | Not timed alone |
| [Polls use the sum](sums-that-share-a-division.md#polls) | The rpc nodes went from 130 to 116 µs in the same rows, but other work changed them meanwhile. |
| Blooms hash an address and a first topic once | One of about 35 permutations a transaction, by count. Too small to time. |
| The generator gives banks one thread, checks a reply's UTF-8 once, compares outcomes by BLAKE3, and prefetches wallets | From 12 to 10.5 µs, together. The aim of 10 was missed. Its traffic is unchanged: larger batches would have made the nodes look cheaper too. |

## The lead builder's thread

We guessed that rewinds were its largest avoidable cost. The two builders' threads take 7.9 µs together at 80,000, and a verifier's 3.1, so the lead's is about 4.8 on this saturated machine. With transfers alone each takes 1.2.

A profile of a follower at 15,000 a second showed why. Nearly half of the EVM's time is on that thread. Conflicts should send it only one token transfer in eight, so most is the 8% of transactions with a leg, at about 10 µs each.
Each moves the gateway's running hash, so none is speculated. Predictions and rewinds together are at most the other 1.7 µs. Nothing was changed. 250,000 a second needs 4 µs, so the next step is to speculate on a leg and redo only its hash.

## Memory of the reference deployment

Forty active verifiers are most of it. One takes 61 MiB at rest, and twice that with nine blocks in flight. These are small clusters at the reference rate on a busy machine, after 41 s.

| A verifier gives free memory back after | MiB | Its CPU since it started |
| --- | --- | --- |
| 4 s, as before | 145 to 158 | |
| 1 s | 137 to 145 | + 7% |
| 100 ms | 131 to 133 | + 7% |
| No wait | 122 to 127 | + 22% |
| **Each of its threads' tidyings, until it is large** | 129 to 131 | + 9% |

The last row is of a later build, with this entry's other changes. A short wait would be simpler, but the allocator's options cannot safely change once threads run, and a node learns its size later. On the idle machine the whole deployment then had 9.3 GiB of PSS after 42 s, against an aim of 10:
verifiers 5.5 and ledgers 2.1. Ledgers and rpc nodes [go on growing](../docs/performance.md#memory-over-time), so a long run will miss it. The nodes took 7.4 cores, of which verifiers had 3.0. jemalloc was not tried again.

An open transaction still takes about 2 KB in each executing node. By count, most of it is the trie's version for each block.

## Left after the first pass

- About 4.5 cores go unused at saturation. All seven followers seal at the same moment, on 72 threads, though only the lead's seal is urgent.
  We lowered the others' priority by 10 with `renice`, on four saturated cores of a busy machine, twice each. With the verifiers' and rpc nodes' pools lowered, the wait fell from +1.1 to +0.8 s, but the rpc nodes sealed
  5 to 8 s late and turned 3 and 11% away, against none and 3%. With the verifiers' alone, it was +1.3 and +3.0 s, the latter while other work took a third of the cores. So nothing was kept, and it needs an idle machine.
- A node that took its results from another would save its 17 µs, but could no longer say anything by itself.
- [A profile-guided build](a-profile-guided-build.md) gains about the tenth that is missing, but is not the build that the aim names.

## The profile

A second pass began with `perf record` of the whole machine, for 6 s while it was saturated: a Zen 3, offered 92,000 a second. These are shares of all 32 virtual cores, from the 90 largest functions.

| Share | What | How far it is from its limit |
| --- | --- | --- |
| 12.5% | Idle | [See below](#the-cores-that-go-unused). |
| 13% | Curve arithmetic | A recovery is about 2,200 multiplications. [Doubles](whole-numbers-in-doubles.md) did not make one cheaper. |
| 12% | Keccak | Four rounds compile to about 740 vector operations, and need 720. Only fewer permutations would help. Keeping each leaf's hash would save about 7 of 35, and take a wallet from 142 bytes to over 200. |
| 9% | Reading, updating and freeing the trie | Mostly cache misses, which are already fetched ahead. [Flat pages](a-cheaper-trie.md#removing-the-counts) are the next step. |
| 6% | `memmove` and its like | In a smaller run with stacks, a third was the curve's numbers. No other caller had a twentieth. |
| 6% | The EVM, speculation and their tables | |
| 4% | The allocator | |
| 3% | The kernel, copying to files and clearing pages | Every record is written by five logs, two rpc nodes and the archive. |
| 3% | The kernel, switching threads | |
| 31% | Everything else | No function has 0.6%. |

So a quarter is arithmetic at its limit, and the rest is flat. Twice the rate needs fewer copies of the work, and each copy is there so that its node need trust no other.

## What the second pass changed

Two small clusters ran side by side on six cores of a busy Zen 5, with AVX-512 off, three times: 7,000 a second from 1,000,000 wallets, with two rpc nodes, a builder and a verifier. Each change is read from the stacks of the function that it touched,
in µs a transaction for all four nodes. Keccak is the control, at 22.5, 24.0 and 23.8 before, and 22.7, 22.7 and 25.6 after.

| Change | Before | After |
| --- | --- | --- |
| A checkpoint skips a bucket's unchanged leaves as bytes. | 4.6, 4.4, 4.3 | **2.2, 2.1, 2.5** |
| A rewrite copies them in runs. This is the whole update. | 37.5, 44.3, 39.8 | 35.4, 43.6, 40.3: no sure gain |
| Admission asks the tombstones' filter before their maps. | 2.5, 2.7, 2.7 | **1.9, 2.0, 2.0** |
| Execution fetches that filter's cell three steps early. The fetch itself is not counted. | 0.45, 0.55, 0.64 | 0.05, 0.11, 0.05 |
| Arrivals visit each table in a pass of its own. | 3.0, 3.5, 3.5 | 3.0, 3.0, 3.5: no sure gain |
| The history fetches 128 outcomes ahead. | 2.3, 2.2, 1.9 | 2.0, 2.3, 1.8: no sure gain |
| A batch of polls fetches its entries together. | | Not timed, since the compiler merged it into its caller |
| A request that is all printable skips the search for long text. | | Not timed, since only requests of over 64 KiB get there |

That is about 1% of the cluster. We had expected 10% from these and the doubles together.

| Try | Result |
| --- | --- |
| mimalloc keeps its full pages (`MIMALLOC_PAGE_FULL_RETAIN=-1`) | The benchmark of execution took 17.0 µs, against 13.4 and 13.6 beside it. |
| It never takes a page over when it frees (`MIMALLOC_PAGE_RECLAIM_ON_FREE=-1`) | 14.4 µs in the same run |
| Each process copies its code to huge pages | 4 to 10% dearer in every role, in one pair of runs. The copies no longer share a cache, so this says little about huge pages of the file itself. |
| Polls wait to share a larger sum | Argued: at 80,000 a second a batch already has about 400 signatures, and at 20,000 it would wait 100 ms to save 3 µs. |

## The cores that go unused

We guessed that lower priorities would put the last 4.5 cores to work. These are steps of 26 s in one run on an idle Zen 3, in this order. All were overloads.

| Offered | Verifiers | Committed | Wait | Cores |
| --- | --- | --- | --- | --- |
| 84,000, twice | As they are | 72,400; 72,600 | +1.24; +1.25 s | 26.5; 27.0 |
| 84,000, twice | Check and seal at niceness 5, while they are on time | 74,800; 71,700 | +1.25; +1.17 s | 27.4; 27.7 |
| 92,000 | The same | 76,100 | +0.86 s | 27.5 |
| 92,000 | Every thread at niceness 10 | 90,600 | +1.13 s | 27.4 |
| 92,000 | As they are | 77,400 | +1.36 s | 27.9 |

The fourth row looks like a gain, and is a loan. Its verifiers took 73 µs for each transaction where they need about 100, so they fell some 7 s behind, which a 15 s proof hides for one step. In a longer overload they would be late by seconds before admission noticed.
The second design avoids that, and gained too little to tell from noise, so neither was kept. Its code is in `e819a172`.

The cores stayed idle even while verifiers had a backlog. The likely cause is that Linux stops searching for an idle core when a cache's cores are 85% busy, which is 27.2 of 32. We did not test that.
They are also worth little: these virtual cores [behave as two threads of a core](whole-numbers-in-doubles.md#on-a-machine-that-needs-it), so an idle one mostly makes its twin faster.

## CPU at 20,000 a second

µs a transaction in all 17 nodes, over the second of two steps of 18 s. The builds alternated on 12 cores of the busy Zen 5, with AVX-512. The last kept its frame pointers.

| Build | Offered | Wait | CPU |
| --- | --- | --- | --- |
| The first working version (`6af06e9`), which has no archive | 20,000, twice | +5.4 and +7.9 s, with 45 and 54% turned away | |
| | 12,000 | +0.30 s | 804 |
| Release 0.3.0 | 20,000 | +0.10, +0.13, +0.17 s | 399, 384, 374 |
| After the second pass | 20,000 | +0.08, +0.08, +0.12 s | 317, 318, 291 |

**The aim of 180 was missed.** Most of this release's gain is in code for AVX2, which this processor does not run. The ten replicas alone take 142, and the seven executing nodes 175 against floors of 75.
At this rate a request carries 20 sends, so much of an rpc node's time goes on passing small batches between threads. On the idle Zen 3, with the doubles and the ledgers' huge pages, one such run took 444.

## Why the reference deployment misses

Its nodes took 6.8 cores on the Zen 3, with huge pages for the ledgers that were [later dropped](a-profile-of-the-replicas.md): verifiers 2.95, ledgers 1.94, logs 0.81, rpc nodes 0.75 and builders 0.26. The aim is 3.5. A profile of ten participants' verifiers on the busy Zen 5, with AVX-512 off, gave 50 µs a transaction for each participant:

| µs | What |
| --- | --- |
| 11 | Signatures, in batches of about 850 |
| 14 | Sealing. A block of 3,000 shares few of its branches, so a transaction costs twice what it does in a block of 160,000. |
| 10 | Execution, with cold caches |
| 3.5 | Checkpoints and freeing |
| 11.5 | Feeds, the standby and the rest |

About 7 µs of all that is the kernel taking free memory back and clearing it again, which keeps the deployment within 10 GiB. Even at their floor of 18.6 µs the verifiers would take 1.1 cores, and the replicas alone take 2.75,
since they [pay for messages](sharing-wake-ups.md) and not for transactions.

## Five minutes beside 0.3.0

The builds alternated on one idle Zen 3, in this order, after most of its memory had been touched once. Each rate rose by 8% after a run that held. A run was stopped once 3% of its sends were refused in 10 s. The new build is `8f6e253b`.

| Build | Seed | Offered | Wait | Cores | rpc | Verifiers | Builders | Ledgers | Logs | Generator |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.3.0 | 41 | 38,000 | +0.35 s | 24.3 | 215 | 186 | 89 | 91 | 38 | 21 |
| New | 41 | 72,000 | +0.22 s | 24.1 | 110 | 92 | 52 | 46 | 22 | 12.4 |
| 0.3.0 | 42 | 41,000 | +0.36 s | 25.0 | 208 | 181 | 86 | 81 | 34 | 19 |
| New | 42 | 78,000 | +0.28 s | 24.8 | 106 | 88 | 50 | 42 | 21 | 11.5 |
| 0.3.0 | 43 | 44,000 | Stopped at 120 s, with 4% refused | | | | | | | |
| New | 43 | 84,000 | Stopped at 10 s, with 17% refused | | | | | | | |
| 0.3.0 | 44 | 42,000 | +0.37 s | 24.5 | 199 | 174 | 82 | 78 | 33 | 18 |

**The ratio is 1.86, so the aim of twice was missed.** CPU for each transaction gives the same ratio. In the two stopped runs the virtual cores waited 92 and 83 s for their host, against 28 s in the first run and under 2 s in the rest.
So neither shows a limit for certain. There was no time to try the new build between 78,000 and 84,000. Its generator asks for early outcomes, which lowers its waits and not its CPU.

On the same machine, the 17 nodes took 410 µs at 20,000 a second, against 667 for 0.3.0. That is 0.61, as it was before the second pass, when another machine gave 502 and 822. The reference deployment took 6.3 cores and 9.2 GiB.
