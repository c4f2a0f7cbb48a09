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

## Two things that 5bc82e2's runs left open

Both guesses below were wrong or half right: see [cheap rewinds](cheap-rewinds.md) and [the tail of an answer](tail-of-an-answer.md#the-real-cause).

- **Short runs flattered 50,000 a second.** For 30 s, 56c4624 was 0.73 s above the floor. For 60 s on another machine, 5bc82e2 was 2.1 to 3.8 s above,
  and each worst window began at 49 or 50 s. That is too regular for noise. Periodic work, such as checkpoints or the filing of staged rows, is the
  guess; it has not been profiled. (87e601b was 2.1 s above for 30 s, at 638 µs a transaction against 541 now.)
- **The slowest accepts and edits got slower.** At the reference load their p99 was 20 to 23 and 22 to 23 ms on 87e601b, and is 27 to 30 and 34 to 38 ms.
  Other workloads had about 20 and 22 ms on 23fcfa5, and 24 to 29 and 29 to 33 ms on 3147d95. Between those two lie the end of the verifiers' low priority (42cd577)
  and the change that cut the tail on a busy machine (426a711), which are the ones to time apart.

## Half hours of random faults that are no longer current

Seed 2 on `9003530` turned 0.14% away, mostly when one rpc node was lost while the other was catching up, and seed 4 on `59c51a6` 0.013%. Neither broke a promise.
Their worst windows, 45 and 42 s, came in the first three minutes, when the machine was short of CPU.
