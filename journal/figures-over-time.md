# Figures over time

Measured on one 32-core machine, one run each. [Performance](../docs/performance.md) has the current figures.

| Commit | Load | Worst-window p99 | `busy` | µs a transaction: rpc, verifiers, builders |
| --- | --- | --- | --- | --- |
| 1d7587f | 50,000 a second for 40 s | 24.8 s | 13% | 203, 212, 90 |
| bb4619d | The same | 20.2 s | none | 164, 155, 71 |

Native transfers held 70,000 a second on 87e601b, its highest step, and 90,000 on 3147d95.

- **The slow stage moves.** Past the limit on bb4619d, confirming and committing had a p99 of 9 s. On 3147d95 it had 0.9 s, and sealing 8.7 s.
- **A short phase's `committedPerS` misleads when commits bunch.** It read 275,000 in a phase that offered 75,000. An overload sized
  from it offered 551,000 a second by mistake. Every accepted transaction still ended, but the generator ran 50 s late.
- **An average hid a sag.** Overload on 3147d95 averaged 87% of 50,000 a second, and ended at 64%.
- **A ladder must pass the limit.** anvil's highest step held was 25,000, 15,000 and 20,000 in three identical runs.
