# Proofs that outlast the hold time

- **Topic:** Legs and the hold list
- **Summary:** Each lapse of the holds doubles the hold time, until a block commits on time.

## The problem

A bank's edit waits for the legs in flight that it would break, for 60 s at most. Harrowgate then empties the hold list, which discards every block in flight with its proof.
If a proof takes over 60 s, the rebuilt blocks meet the same end, since at 3,000 edits a second some edit is always waiting. That is the livelock that the brief names.

A model that tested release 0.3.0 made proofs take 63 s. Nothing committed for 160 s, until it ended the slowdown. The run discarded 177 blocks, and refused 3,781 of 40,026 transactions.
With the same proofs and no revocations, blocks kept committing. Genesis refuses a hold time under two finality times, but proofs can slow down after genesis, and nothing could change it.

## Options

A bank has been promised a deadline, and the chain needs a proof to finish. One of the two has to give, and a promise that was made cannot.

| Option | Verdict |
| --- | --- |
| Keep the head's child at a lapse | The edit would miss its deadline whenever its leg is in that block. |
| Deny every leg for a while after a lapse, so that no edit waits | It refuses good withdrawals, which breaks P8. |
| Let the operator raise the hold time | It needs an operator, at the worst moment. It is kept as the cap. |
| Have builders or provers say how long proofs take | Harrowgate trusts neither, and a liar could make banks wait. |
| **Double it at each lapse, for later edits only** | Harrowgate acts on what it has seen itself, and no deadline moves. |

The price is that during any long stop, revocations wait 60, 120, 240 and then 480 s. Harrowgate cannot tell dead provers from slow ones.

## When it comes down

The first plan doubled only after a lapse with no commit, and said nothing of coming down. Two readings of that fail.

- **Resetting at each commit** brings the lapse back after every recovery, so each block would cost a lapse and a proof.
- **Not doubling if some block has committed** fails because slow proofs also leave provers short. A block then waits up to one proof for a prover and one for its own, so 120 s is too little for 75 s proofs although blocks do commit.

So every lapse doubles it. It resets when a block commits within the floor of its own end, which shows that there is no queue and proofs are quick. For provers that stay slow, it halves after a whole hold time in which every block took under a quarter of it.
A single quick commit is not enough for that, since blocks that share a job take between one and two proofs.

## In the simulation

This is the reference deployment at a quarter of its times, with 20 provers, and a revocation under a leg in every block. Times are in slow proofs.

| Proofs | Longest without a commit | Lapses | Hold time reached | Longest gap afterwards |
| --- | --- | --- | --- | --- |
| Twice as slow | 0.5 | 0 | The usual | 0.3 |
| Five times | 1.6 | 2 | Four times | 0.7 |
| Ten times | 2.1 | 3 | Eight times, the cap | 0.9 |

The first version of that scenario sent every leg from one wallet, and showed only one lapse at ten times. One denied leg had left a gap in the nonces, so no later leg was ever held.

## On real processes

The script that showed the livelock, with 12.5 s proofs and a 10 s hold time, committed no block in 40 s on release 0.3.0. It now commits 32.

`kestrel bench workloads/faults/proofs-slow-5x.toml` ran once, in release, on 16 hardware threads of an AMD EPYC machine. It plays the reference load, with 3,000 edits a second, while proofs take 75 s for six minutes.

| | |
| --- | --- |
| Longest without a commit | 121 s, or 1.6 slow proofs, as in the simulation |
| Blocks | 192 committed, and 102 discarded |
| A wallet's wait | 115 s at the median, and 282 s at most |
| Longest wait of a bank's edit | 143 s, and none was left unfinished. The bench does not compare each with its `closesBy`. The simulation does. |
| Refused | 16,463 of 629,985: 4,958 legs that edits overtook during the stalls, 10,998 behind those, and the rest bad from the start |
| Turned away | None |

The livelock is gone, but the cost is still high, and most of it is avoidable. A builder takes every proof that passes 15 s for a failed prover, and gives its block to another. When all are slow that probably wastes the provers which later blocks need: the run made 3.0 proofs a block, against 2.0 without the fault.
Those blocks then wait for two proofs, which would explain the second lapse. [The table of provers' jobs](a-table-of-jobs.md) has since replaced that rule, and has later figures.
