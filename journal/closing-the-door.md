# Closing the door under overload

- **Topic:** Wallets and the public ports
- **Summary:** Under overload, admission turns away a growing share of sends.
- **Overturned by:** Resting after a rewind: [hold-list](hold-list.md). The rest: [a-gate-steered-by-delay](a-gate-steered-by-delay.md)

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
- **Patience.** A queue of signature checks that has stood for 1 s sheds what waits over 0.2 s. A burst that ended exactly on a full
  batch used to count as standing until the next one came, however much later. A pause of 1 s now ends that.

## Why it still turns sends away afterwards

After 40 s at 110,000 a second, with 58% turned away, the next 15 s at 50,000 had 17% turned away (one run). Nothing in the door
remembers an overload. The backlog does. All of this section is argued, since that run kept only each phase's totals.

The share turned away is the share by which the backlog exceeds its limit. So 58% means 1.58 times the limit: 116,000 overdue
transactions too many, or 1.2 s of lag, which is about 55,000. When the offered rate falls only to what the system can carry,
nothing is spare to work that off, and every one of them must be made up by a send turned away. Of the phase's 750,000 sends that is
15% or 7%, mostly in the first few seconds. And if a late leader's rewinds keep capacity at the 42,100 that it had under overload, the
door settles at 16% for good. Either comes near the figure. The share in each second would tell them apart: the first decays, and
the second is flat.

Either way the backlog stops falling at the limit, where the door is fully open again. So at exactly its capacity the system stays
2 s or more late, and recovers only when the rate drops below that. A door that drained the backlog would turn more away, not fewer.

## Not built

| Option | Why not |
| --- | --- |
| An admitted rate that falls on overload and creeps back | It would keep turning wallets away for half a minute after a passing fault. |
| A fixed rate in the config | The right figure depends on the machine and the mix. |

The oscillation is smaller, not gone, and a fifth of the machine is still idle under overload. The leader's rewinds grow as
Harrowgate's answers slow down, and the legs of parked transactions run long after they were screened.

Once [rewinds were cheaper](cheap-rewinds.md) and the disk quieter, capacity under overload was 72,000 a second on a faster machine. The 15 s at 50,000 after 140,000 then turned nothing away,
and the 30 s after a longer overload 2.6%. That fits either explanation, since 50,000 was no longer near capacity.
