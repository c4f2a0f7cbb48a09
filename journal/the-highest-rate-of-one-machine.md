# The highest rate of one machine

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

## Left

- About 4.5 cores go unused at saturation. All seven followers seal at the same moment, on 72 threads, though only the lead's seal is urgent.
  We lowered the others' priority by 10 with `renice`, on four saturated cores of a busy machine, twice each. With the verifiers' and rpc nodes' pools lowered, the wait fell from +1.1 to +0.8 s, but the rpc nodes sealed
  5 to 8 s late and turned 3 and 11% away, against none and 3%. With the verifiers' alone, it was +1.3 and +3.0 s, the latter while other work took a third of the cores. So nothing was kept, and it needs an idle machine.
- A node that took its results from another would save its 17 µs, but could no longer say anything by itself.
- [A profile-guided build](a-profile-guided-build.md) gains about the tenth that is missing, but is not the build that the aim names.
