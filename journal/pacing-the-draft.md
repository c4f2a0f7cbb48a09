# Pacing the draft

- **Topic:** Legs and the hold list
- **Summary:** Under load, delay execution so that denials arrive before their transactions.
- **Overturned by:** [hold-list](hold-list.md)

## The problem

At 50,000 a second, a builder's executing thread spent 15 µs on a transaction and a verifier's 6, on the same blocks
([how that was found](fifty-thousand-on-one-machine.md)). The difference was rewinds, of two kinds.

- **Denials.** About 40 a second, each reaching back one round trip to Harrowgate. Both the count and the depth grow with the
  rate, so the waste grows with its square.
- **Seals.** A draft ran on past a cut, and was rewound to it when the block came. An rpc node hears of the block only after the
  builder has sealed it, so it threw away about a quarter of each interval (argued, from the time that a seal takes).

Making a redo cheaper had already failed: traces gained 9%. What was left was not to redo.

## Options

| Option | Outcome |
| --- | --- |
| Cut the dropped transaction out, and redo only what read its writes | Not built. Every transaction writes the operator's balance and every leg the running hash, and the tallies, receipts and carried state would each need surgery. It would be a second way to make a block. |
| The door asks Harrowgate, and appends the denial before the transaction | Not built. It puts Harrowgate on the path to `accepted`, whose p99 had no slack. |
| Seal on another thread, with the child draft layered over the unsealed parent | Not built. Execution and seal fit in an interval once nothing is redone, and `BLOCKHASH` would have to wait for the seal. |
| Followers execute only what is proposed, as verifiers do | Not built. `refusing` and `pending` would be up to 3 s late. |
| Screen with a signed read that Harrowgate does not remember | Not built. A builder that woke with such a denial could sink blocks that another had since got holds for. |
| **Trail the log, wait at cuts, and screen the leader's legs** | Kept. |

## What was built

A draft under heavy load keeps 200 ms behind the log, by the log's stamps, so `Chain` still has no clock. It stops at a cut for up
to 1 s. Neither costs capacity: a node that falls behind finds denials and proposals already in its input, and so neither waits nor
redoes. The log's heartbeat releases the end of a burst, after which no stamp would come.

Trailing alone cannot help the leading builder, since the denials come from its own execution. So it reads each direct call to
the gateway, which decoding has listed on arrival, and asks Harrowgate to screen the leg. A replica tests the batch against its own state, and replicates only the
failures, about 1%. The builder executes as far as the last answer. A denial names its legs, so a wrong guess is never used.

A screened denial costs its sender nothing until the transaction executes, which one with a nonce gap never does. So a call gives
at most 32, and one for each sender.

Below 10,000 a second nothing changes, because the redo is small there and `refusing` has a 250 ms target. A quarter of the
simulation's seeds count any load as heavy.

## Measured

`kestrel bench workloads/50k.toml --verifiers 1` for 36 s, alternately, on an otherwise idle 32-core machine.

| | Before (92242fc) | After (1d7587f) |
| --- | --- | --- |
| Worst-window p99 above the floor | 7.4, 7.1, 4.0 s | 6.1, 1.4, 0.8 s |
| Turned away | 124,863, 104,587, 25,919 | 116,144, 0, 0 |
| The two builders' executing threads, in the median run | 68% and 60% of a core | 48% and 32% |
| The two rpc nodes' | 51% and 47% | 34% and 33% |

In the bad run after the change, the machine waited 40 CPU-seconds for its host, against under 6 in the others.

## It collapsed when the leader was late

On dedicated 8-core machines, 100,000 a second offered gave 64,000 carried, while the leading builder rewound 47,000 records a second.
Once it was a second late, two things failed together. It screened to the end of the log, so banks had seconds in which to break legs
that had passed: about 200 a second (argued from the edit rate), which is more than the bad legs that screening removes. And its cuts
were too old to wait at. Each rewind made it later.

So the leader no longer has a pace. Its screener tells the draft where to stop: at the last answer, at most two batches of 3,072 steps
ahead, and at a cut while the builder waits for that block's holds. It also screens any backlog of 4,000 records, since a closed
door stops arrivals just when the backlog is largest. Followers kept their pace. One that runs ahead of a late leader is rewound,
in time that it would have spent idle. Both that and the fixed batch [turned out to matter](closing-the-door.md) under overload.

## It slowed a takeover

This was found by reading. A builder that takes over from a dead one has executed a whole block with no denial, so its first bad
leg rewinds it far. It then rested, as if a leader were late. And being short of the cut for one step, it stopped counting its
stagger, and began another. The second fault is older than resting: any rewind of over 2,048 steps caused it.

Now only a denial from the log causes a rest, and a seal that has come due stays due until the tip changes. These are the longest
waits in the simulation, with one bad leg before 2,500 payments and a floor of 6,500 ms. No cluster was timed.

| Before | No rest after its own denial | The turn is kept | Both |
| --- | --- | --- | --- |
| 7,360 ms | 7,320 ms | 7,040 ms | 7,000 ms |

The log falls idle in that test, which cuts a rest short. Under load it lasts the full 200 ms. A turn that is not yet due still
starts again at a rewind, since another builder's denial shows that it is alive.

## Wrong guesses

- **That screening earlier is never worse.** See above.
- **That one trailing time would do for everyone.** An edit can still break a leg between the screen and the hold, about five times
  a second at this load (argued). A follower that trailed only as far as the leader would be rewound by each, so it trails further.
- **That a denser table would end the overlay's cache misses.** With `IndexMap` in place of `HashMap`, lookups took the same 2,350
  samples of about 20,000. Entries were put in 2,000 to 4,000 transactions before their use, and had left the core's cache by then.
  Putting them in 128 transactions ahead gave 1,540 against 2,670 (the execution benchmark, side by side on a busy machine).
  `IndexMap` stayed, since an undo record can name an index.

Keccak for Solidity's mapping slots is now the largest item on that thread, at about a tenth. The read-ahead has already computed
those hashes, but using them means a private copy of the EVM's instruction, which was not worth it.
[Rehearsal](rehearsing-transactions.md) later moved most of them to other threads.
