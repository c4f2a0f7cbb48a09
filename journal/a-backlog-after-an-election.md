# The backlog after an election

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
