# One interface below the rules

- **Topic:** Execution and state
- **Summary:** The rules run over one interface, with a serial executor as the reference.

**Problem.** One type held the consensus rules, the cache of state, the threads that read ahead and the machinery for rewinds. Nothing could check the fast path against
a plain one except by running it a step at a time, through the same cache. Metering and a faster executor are both to come, and each would have had to edit the other.

The rules now live in `rules`, over the trait `Executor`. `Serial` is plain revm over a map, and `executor` has everything that exists for speed.

## Execute, then commit

The first sketch had `execute` write at once, and the rules roll back to a savepoint on a refusal. With the hold list a follower stops at every leg that has no answer yet,
and the transaction must show nowhere meanwhile.

| Option | Problem |
| --- | --- |
| Roll back, and execute again when the answer comes | Each leg runs twice on every follower, and a heavy one once more for each time that the node asks. |
| Roll back, and keep the transaction as a speculation | It needs the code that built traces out of the undo log, which we wanted to delete. |
| **`execute` stages the writes, and `commit` makes them** | Chosen. Waiting and denial undo nothing, and asking again costs nothing. |

This made speculation simpler too, which we had not foreseen: a speculation is an execution that is never committed, and its trace is the staged list. Savepoints remain for a wrong
prediction, a cut in the hold list and a void record. Those are rare, so [keeping rewound transactions as speculations](cheap-rewinds.md) is gone.

A rewind still goes to the exact step or question. Keeping marks only at questions would save about 130 bytes a record, but would take back earlier refusals that wallets have already been told of.

## Reading ahead between calls

Threads used to read ahead inside a scope around each run of 2,048 steps. A follower now returns at every twelfth transaction, and would have waited for that scope each time. So the executor owns batches
of 128, hands them to the pool, and takes each when its turn comes. If no thread has begun a batch by then, the executing thread only reads it, and so never waits for a thread that has not started.

## Smaller choices

- The executor calls the rules' validation, instead of the rules calling it first. Otherwise the executing thread would decode every transaction, which speculation spares it.
- The upgrade is a set of changes that `chain` applies to the parent's state, not a write through the executor. Wiping the gateway's storage would have broken the cache's one assumption, that a value it has not seen written is the parent's.
- Version 1 runs through the same code, with a few branches and its own loop. A separate copy would be frozen and safe, but would repeat most of the rules. Two chains that release 0.1.0 wrote are a test, so a change that breaks old blocks fails at once.
- An executor returns changes and never a root, and the block's environment is one value. So sealing can move to another thread, and a limit on work can be added to `execute`.

## What the reference found

It agreed with the fast executor on the first run. Writing it exposed one old difference: if a transaction creates and destroys the operator's own account, Ethereum burns the tip, and we paid it. That is now refused as `cash_burnt`.

To see whether the comparison has teeth, we broke the fast executor three ways: no check of slots, no check of values that are only read, and speculations kept across a change of timestamp. Each failed a test.
A rewind that kept the waiting transaction did not, so the test of rewinds now waits for answers too.

## Speed

`cargo bench -p kestrel-chain --bench execution -- 400000 N` with eight pool threads, alternating with release 0.1.0, whose benchmark had its rewinds taken out. The 32-core VM had a load
average of about 90, and medians moved by 15% between runs, so this shows only that there is no large change. Each cell is the best and the median block, in ms.

| | 0.1.0 | A builder | A follower that stops at every leg |
| --- | --- | --- | --- |
| Executing 3,000, 42 blocks | 9.1, 12.1 | 6.6, 12.4 | 7.6, 13.8 |
| Executing 100,000, 28 blocks | 387, 611 | 352, 517 | 429, 566 |
| The same, in the executing thread's CPU time | 356, 429 | 292, 411 | 306, 464 |
| Sealing 100,000 | 76, 122 | 86, 201 | 82, 170 |

Sealing now also hashes the hold list and the log, beside the roots. Its medians were lower than 0.1.0's in two earlier runs and higher in one, so its cost is not known.

At first the executing thread woke a pool thread for each batch. Its best block of 100,000 was then slower than 0.1.0's in all four runs, by 1 to 18%, and a profile showed the kernel's wake-ups.
It now wakes one thread for every 16 batches, and that one wakes the rest.
