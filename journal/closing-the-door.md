# Closing the door under overload

At twice the rate that it can carry, the system should finalize within 20% of its peak.

## How we knew that it did not

With 120,000 a second offered for 40 s on one quiet machine (3147d95), it committed 43,200 a second. That hid a sag to 32,000 in the
last 20 s, and back at 50,000 it still turned 66% away. Builders and rpc nodes spent up to twice their usual CPU on a transaction.

The builder's log showed an oscillation. The door stood open at the full offered rate, which took the cores that execution needed.
Then it shut completely on a signal that was seconds old, and stayed shut after the builder had run out of work: blocks of
194,000, 91,000, 0 and 19,000 transactions. A fifth of the machine was idle.

## What was tried

`kestrel bench` with 50k.toml's system, `--verifiers 1`, and 130,000 a second for 55 s. Each row is one run, and includes the rows above it.

| Change | Finalized for each second of load | What limited it next |
| --- | --- | --- |
| None (56c4624). Another cluster was starting on the machine. | 36,100 | The oscillation |
| The door closes by degrees, and a follower rests after a deep rewind | 45,400 | The door's room |
| A group gives back its room once it is appended | 48,200 | The leading builder, waiting for screens |
| A screen covers one round trip of execution, up to 12,288 steps | 49,700 | The leading builder, rewinding |

The last two steps are within what one run varies by. The figures count the backlog that builds up in the first seconds, which
flatters each by about the same amount. [Performance](../docs/performance.md) has the alternated run.

- **By degrees.** Each group of sends draws its limit between the old one and twice that. This has no memory, so a fault that closes
  the door for a moment costs nothing afterwards.
- **Resting.** [Pacing](pacing-the-draft.md) had assumed that a follower's rewinds use only time that it would spend idle. On a shared
  machine that time is the leader's. The followers' executing threads fell from 60% of a core to 40%.
- **Room.** With the first change the builder was on time and the rate was still 43,000. Two nodes' 32,768 places, each held for about
  1.5 s, come to that figure. One send that had to be checked against the draft kept the places of its whole group.
- **Screens.** One call of 3,072 steps was in flight at a time, so a round trip of 50 ms capped the leader at 60,000 a second.
  Sites 20 ms apart would meet the same cap (argued).

## Not built

| Option | Why not |
| --- | --- |
| An admitted rate that falls on overload and creeps back | It would keep turning wallets away for half a minute after a passing fault. |
| A fixed rate in the config | The right figure depends on the machine and the mix. |

The oscillation is smaller, not gone, and a fifth of the machine is still idle under overload. The leader's rewinds grow as
Harrowgate's answers slow down, and the legs of parked transactions run long after they were screened.
