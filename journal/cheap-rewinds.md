# Why a slow disk stopped the builder

- **Topic:** Legs and the hold list
- **Summary:** Keep rewound transactions as speculations, so that running them again is cheap.
- **Overturned by:** [hold-list](hold-list.md), [executor-interface](executor-interface.md)

**Problem.** At 50,000 a second on one machine, 60 s runs ended 2 to 4 s above the floor, and each worst window began 49 or 50 s in.

**The wrong guess was periodic work.** The builder was falling a little further behind with every block, so the last window of a 60 s run was the worst.
That showed once the leading builder logged, for each block, where its thread's time went. All figures are from one run each at 62,000 a second, to
make the failure certain, on a 32-core VM whose speed varied by a quarter from run to run.

| | Edit answered, p50 | Records rewound in 55 s | The thread's CPU for a block | Worst window above the floor |
| --- | --- | --- | --- | --- |
| As it was | 47 ms | Not read | 1.1 to 1.5 s | 3.5 s, and 4% turned away |
| The same, with all data in memory | 14 ms | 0.17 million | 0.5 to 0.65 s | 0.54 s |
| Cheaper rewinds, and fewer images | 44 ms | 2.35 million | 0.9 to 1.3 s | 1.31 s |
| And [fewer bytes written](bytes-written.md), [headroom](fresh-memory.md) and smaller pools | 26 ms | 0.81 million | 0.6 to 1.0 s | 0.81 s |

So the disk was the cause, though the builder hardly uses it. The nodes wrote 870 MB/s for 18 MB/s of records, and Harrowgate's syncs queued behind that.
A leg is denied after it has executed if a bank's edit falls between its screening and its hold, which is a few round trips. Each such denial then rewinds one round trip's
work. The loss grows with the **square** of the round trip.

| Option | Outcome |
| --- | --- |
| Hold legs when they are screened, before they execute | Argued: no rewinds at all. But a transaction that never runs would hold cash for free, and a later leg could take an allocation from an earlier one that could not be foreseen. |
| Screening makes edits wait briefly | Argued: every leg is replicated twice, and the ledger gains a second kind of hold. |
| Assume a denial from an unreplicated read, and check it later | Argued: two to four times fewer rewinds, for a second kind of denial in the draft. |
| Write bulk data in smaller pieces | A synthetic test at 800 MB/s gave a sync's p90 as 184, 49 and 109 ms for pieces of 64, 8 and 2 MiB. At 400 MB/s it was 35 and 12 ms. Volume mattered more than size. |
| **Write an image when the deltas equal it, not a quarter of it** | Kept. The quarter dated from when deltas were read one at a time. Builders and verifiers went from 20 to 6 MB/s between images. A start loaded its state in 1.2 to 1.7 s. |
| **Keep what a rewind undoes as rehearsals** | Kept. See below. |

## Replaying after a rewind

[An earlier try](fifty-thousand-on-one-machine.md) traced every execution, and lost on first runs what it gained on repeats. Now the draft only notes the indices that each
transaction touched. The rewind itself builds the trace, by reading those entries before and after undoing them, and the result is an ordinary
[rehearsal](rehearsing-transactions.md). There is still one way to apply a transaction without executing it, and one check.

In the execution benchmark (4,000,000 wallets, blocks of 200,000, a quarter rewound), the best block of 15 took 150 ms for the repeats before and 102 ms after. First runs took 463 and 487 ms.
Blocks varied twofold, so only the best are comparable. I expected repeats to cost a third, and they cost two thirds. Legs always run again, because the gateway's running hash has changed.

## Tried or argued, and left

- **A cache of Keccak results** (alloy's `keccak-cache-global`): 445 against 487 ms at best, inside the noise.
- **Rehearsals fail more often than was argued.** With receivers drawn as in the workload, about a third have already been paid in the block (argued), not 7%. Rehearsing on the
  draft instead of its parent would halve that, and would stop the executing thread while it happens.
- **Smaller pools** (16 threads for a builder and 8 for an rpc node, in place of 32) and short time slices for a builder were kept on a profile alone: idle pool threads spun for
  about 1.3 cores at 100,000 a second. The one run that added only these was worse (+2.8 s, 6% turned away), with its first blocks slowed by [fresh memory](fresh-memory.md). They were never timed apart.
- The thread's profile is otherwise flat: the overlay's tables 22%, Keccak 9%, and nothing else over 7%.

**It is not cured.** On another machine, three runs at 50,000 were 0.80, 0.55 and 3.6 s above the floor. The last waited 71 CPU-seconds for its host, against 8 and 14.
