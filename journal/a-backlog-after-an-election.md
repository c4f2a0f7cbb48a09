# The backlog after an election

- **Topic:** Wallets and the public ports
- **Summary:** A queue at the gate may also hold what its server has lately fallen short of its usual pace.

**Problem.** In release 0.5.0, near a small machine's highest rate, a frozen lead builder turned 41,225 of 240,000 sends away, a frozen ledger leader 28,476, and a slowed log leader 14,017. Each fault lasted 5 s, and an election takes about half a second.

The gate let a queue hold a fixed time's worth of work, and let a send wait 700 ms more. At 80% of the highest rate, a backlog takes four times as long to work off as it took to build. One wait in vain then started the shedding, which cuts both allowances at once.
A wallet that is shed also leaves a gap in its nonces, so its later sends are shed too.

## Options

| Option | Verdict |
| --- | --- |
| Longer limits | Argued. Every payment in a lasting overload would wait that much longer. |
| A longer wait at the gate | Argued. Wallets send again after 1 s, which doubles the load at the worst moment. |
| Excuse the backlog when a leader changes | Argued. The gate must decide before the election has ended, and an overload changes leaders too. |
| Excuse what arrives while a queue stands still | Argued. It misses a leader that crawls, and the burst that reaches execution after an election in the log. |
| The shortfall against the usual pace, which fades in 20 s | Built first. In the gate's simulation it ran out 4 s after a stall of 2 s, while the backlog was still shrinking, and 0.7 s of sends were shed. |
| **The shortfall, which fades only while the queue is short** | Chosen. The same simulation sheds nothing, and its overloads keep their limit of 1.8 s. |

The shortfall is the length of an imaginary queue that is fed at the server's usual pace. An overload leaves it empty, since the server then works at its best. It needs no threshold for a stall, and no word of who leads.

## What it gains by itself

The builds before and after this change alternated on one 32-core AMD EPYC without AVX-512, at 62,000 a second, which is 80% of the highest rate of release 0.5.0. Each run played one kind of fault from `leaders-at-a-peak.toml`, so **each cell is one run**.
A cell has the worst 10 s over the floor, and the sends that were turned away, of that phase's 743,000. No run broke P1 to P8.

| Leader | Fault | Before | After |
| --- | --- | --- | --- |
| Ledger | Frozen | +0.78 s, 53,311 | +0.17 s, 0 |
| Log | Frozen | +2.08 s, 212,402 | +0.44 s, 0 |
| Builder | Frozen | +0.63 s, 411,323 | +0.17 s, 0 |
| Ledger | A tenth of the CPU | +0.69 s, 0 | +0.72 s, 0 |
| Log | A tenth of the CPU | +1.13 s, 119,136 | **+2.18 s, 174,428** |
| Builder | A tenth of the CPU | +1.16 s, 194,011 | **+1.28 s, 230,377** |
| Ledger | Killed | +0.48 s, 0 | +0.28 s, 0 |
| Log | Killed | +1.02 s, 58,485 | +0.39 s, 0 |
| Builder | Killed | +0.62 s, 65,261 | +0.49 s, 0 |

The host was busy, and that flatters the gain. The machine's cores waited for it for 249, 135 and 98 s in all in the runs before, and for 125, 124 and 1 s in those after.
Shedding also outlasted its fault, so each builder's count includes the end of the log's.

The slowed log leader got worse. It was [never replaced](a-starved-leader.md) in that run, and the gate's patience then only lengthened the wait.

**A wrong guess.** We expected the election itself to be most of the cost. At one site it held acceptance up for about 0.5 s, and a ledger's election often cost a payment nothing, since it matters only if it covers a block's end or commit. So its timeouts were left alone.
