# One machine waits for its disk

- **Topic:** Measurements
- **Summary:** One machine sheds because its one disk stalls about every 40 s. Checkpoints now write half as much, which does not end the stalls.

**Problem.** A 32-core machine held 100,000 a second for 90 s, but [no rate for five minutes](figures-of-release-0-6.md#the-highest-rate). A fifth of its CPU was idle, and bad steps came about every 40 s.
A model that studied this on 16 cores blamed the generator's copies, and found no periodic work that stopped acceptance. It could not rule out a saturated disk.

**Method.** `scripts/highest_rate.py` now records each second: sends shed and copied, the mean append, the log's longest sync, the rpc nodes' lag, and the machine's idle cores, steal and writes.
All runs below were on otherwise idle 32-core AMD EPYC virtual machines, with 4 million wallets and 12,000 edits a second. Each table is from another machine.

## The limit

At 90,000 a second a transaction takes about 260 µs of CPU in all 18 processes, so 32 cores allow about 120,000. No thread is near full.

All ten replicas, seven followers and the archive share one disk. These are MB a second. The checkpoints, the archive and the totals are measured. The other writers are scaled from their counters at half of the rate, and the last column is estimated.

| Writer | Before | After | The least, and why |
| --- | --- | --- | --- |
| Five logs | 72 | 72 | 72: each record once in each |
| Five ledgers | About 110 | The same | 45: the Raft log and the history. The rest is the tables' journal, flushes and merges. |
| The archive | 46 | 46 | About 30. The log's newest records go there as a tail, and again as a segment. |
| Two rpc nodes' history | 25 | 25 | 25 |
| Seven followers' checkpoints | 81 | 39 | None, since they only save time |
| All | 341 | 297 | About 170 |

## The cause

These are spans of 4 s in one run at 88,000 a second. The append is the worst second's mean, and the sync is the bucket of the longest.

| Second | Appended a second | Shed | Append, ms | The log's sync, ms | Idle cores | MB written a second |
| --- | --- | --- | --- | --- | --- | --- |
| 52 | 88,000 | 0 | 38 | 50 | 8 | 306 |
| 56 | 86,000 | 0 | 51 | 100 | 8 | 406 |
| 60 | 46,000 | 73,000 | 672 | 2,500 | 17 | 291 |
| 64 | 82,000 | 107,000 | 220 | 500 | 9 | 360 |
| 68 | 82,000 | 47,000 | 184 | 1,000 | 9 | 360 |
| 72 | 90,000 | 7,000 | 214 | 500 | 8 | 262 |
| 80 | 91,000 | 0 | 51 | 25 | 7 | 373 |

In twelve of thirteen runs on a disk, the syncs went from under 100 ms to between 250 and 2,500 ms, in spells of up to half a minute that began 25 to 55 s apart. Cores fall idle, since all five logs wait together and no quorum can hide it.
A spell does not begin with any one writer's burst: 575 MB a second passed without one. With the data in memory there was none, in either of two runs, and **104,000 a second held for 120 s at +0.31 s,** with 26.8 cores busy.

The period suggests that the virtual disk's host writes its cache back, after 30 s or about 12 GB. We cannot see the host, so that is a guess.

With the patient generator, stalls of under 500 ms shed nothing. The impatient one answers a bad spell by copying 150,000 to 300,000 sends within 6 s, and the gate then sheds, probably because the copies take the last cores.
So the copies are the second step, and not the first. One more cause needs no disk: in the thirteenth run the host took 12 cores for 100 s, and a third of the sends were shed.

## What was tried

The first four rows offered 88,000 a second for 104 s, with the patient generator. The settings are in the commit "Try settings for background work, scheduling and an edit's waits", and a script set the slices and the niceness from outside.

| Try | Longest sync | Wait | Turned away | Verdict |
| --- | --- | --- | --- | --- |
| Nothing, twice | 500; 500 ms | +0.73; +1.20 s | 0; 0 | |
| Checkpoints on one thread of low priority, and the archive's snapshot at 50 MB a second | 2,500 ms | +2.43 s | 216,954 | Not kept |
| That, and slices of 0.7 ms for the threads that serve sockets and Raft (`sched_setattr`) | 500 ms | +0.84 s | 0 | Not kept. A calm append took about 39 ms, against 42. |
| That, and verifiers and seals at niceness 5 | 500 ms | +0.51 s | 0 | Not kept |
| No file's blocks are ever freed, so the disk gets no discards (90,000 for 120 s, impatient, twice) | 1,000; 1,000 ms | +2.58; +1.94 s | 1,031,865; 249,096 | Deletions are not the cause. |

**Wrong guesses.** On 14 cores of a busy machine, the worst seconds were those in which several followers wrote snapshots, so we first blamed bursts of CPU. That is so only where the cores are full. We then blamed the discards, which were a third of the bytes written.

## What was kept

| Change | Rule | Its cost |
| --- | --- | --- |
| A longer rest after a large delta | One block interval for each 8 MB, between 2.5 and 8. With 4 million wallets, a longer delta covers more of the same leaves. | A restart at such a rate replays about 5 s more of the log, on average. |
| More large deltas between two snapshots | Sixteen, up to three times the snapshot or 1 GiB | A follower of 4 million wallets may need 2.5 GiB of disk, where it needed 1.5. By estimate a start reads for up to 1.3 s longer. |
| The ledger fetches the sources of a call's notices together | Their waits were 8% of its applying thread, in a profile on a busy machine. | None. **It gained nothing that we could measure:** that thread took 10.9 µs a send, against 10.5 to 10.8. |

With 4 million wallets, neither of the first two changes anything while a delta is under 20 MB, which is about 30,000 transactions a second. The restarts were not timed.
The three ran together, against the same code without them, alternately. That was 90,000 a second for 150 s, with the impatient generator and a new seed for each pair.

| | Without | With |
| --- | --- | --- |
| Checkpoints, GB | 12.8; 11.9; 11.7 | 4.3; **6.0; 5.8** |
| All writes, GB | 52.0; 50.5; 50.9 | 33.8; **45.2; 43.9** |
| Seconds that the host took | 2; 203; 29 | 1,172; 7; 75 |
| Wait, s | +1.46; +4.55; +1.49 | +3.51; +0.66; +3.45 |
| Turned away, of 13.5 million | 107,642; 1,244,319; 365,130 | 4,308,727; 0; 683,827 |
| µs a send in the run with the quietest host: rpc nodes, verifiers, builders | 84.2, 70.0, 36.5 | 79.4, 66.3, 34.5 |

The first run with the changes lost over a third of its cores, so its bytes do not count. Checkpoints halved, and the followers' CPU fell by about 5% in one pair of runs. **The stalls remain, and these runs do not show that less is shed.**

## Five minutes at 78,000 a second

`709bc6a5` and `d6bb3ecf` alternated under the latter's impatient generator, with a new seed for each pair, on a machine without AVX-512. The newer build also has the gate that waits out an election, so the gain is not this entry's alone. No run broke a promise.

| In this order | Wait | Turned away, of 23.4 million | Seconds that the host took | Seconds with a sync of over 250 ms | Written, GB | Checkpoints, GB | Cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `709bc6a5` | +9.08 s | 8,563,796 | 1,980 | 21 | 74 | 16.7 | 20.8 |
| `d6bb3ecf` | +7.05 s | 4,069,640 | 692 | 52 | 79 | 11.8 | 22.3 |
| `709bc6a5` | +5.76 s | 5,437,966 | 609 | 35 | 85 | 19.3 | 23.2 |
| `d6bb3ecf` | +2.11 s | 150,272 | 40 | 25 | 88 | 13.4 | 24.0 |
| `709bc6a5` | +1.61 s | 1,244,212 | 5 | 25 | 98 | 23.2 | 25.8 |
| `d6bb3ecf` | **+0.77 s** | **0** | 8 | 28 | 88 | 13.3 | 23.1 |

**One run of three held, so the target is missed.** The host grew quieter throughout, which favours the second of each pair, and only the last pair is a fair comparison. There the disk stalled as often for both builds, and only the older one shed.

The fourth run shed in one spell, at 238 s. The disk's stalls had ended 6 s earlier, but copies were still arriving at 80,000 a second. So a storm of copies outlasts its cause, and the older build also had storms with no slow sync at their start.
A cheaper answer to a copy is the next thing to try.

## Where a follower's CPU goes

This is `perf` on 14 cores of a busy machine with AVX-512, at 45,000 a second, before the changes. The figures are shares of those cores, of which the nodes had about two thirds.

| Share | What |
| --- | --- |
| 4.1% | The curve's arithmetic, in the rpc nodes, the verifiers and the log's leader |
| 3.8% | Keccak, for the roots |
| About 3% | `memmove`, half of it in the threads that work on the curve |
| About 1.5% | Finding and writing deltas |
| 1.6% | Walking the trie to hash it |

Outside the kernel, no other function had over 1%, in all roles together. The rpc nodes' largest after those were the table of open transactions, at 0.3% for each of three functions, which already fetch ahead.
So the deltas were the only large work that we saw how to cut.

## What stands in the way

1. **The disk.** Its stalls did not shorten with 13% fewer bytes. The next 80 MB a second are the ledger's tables and the archive's tail, for which we found no cheap remedy. No one node writes much over 25 MB a second at this rate, so a disk for each would have ample room.
2. **CPU.** 120,000 a second needs 31 cores, and the scheduler leaves 4 or 5 idle at saturation. The profile is flat, and [a profile-guided build](a-profile-guided-build.md) gains a tenth.
