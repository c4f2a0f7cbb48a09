# Past state

- **Topic:** Execution and state
- **Summary:** Run each finalized block again off the pipeline, and store the value that each write replaced.

**Problem.** A model that tried Kestrel as a dapp developer found that a fork died after 128 blocks, which is 256 s. `cast run` failed at the same age, and Ponder stayed at 0% as soon as a handler read a contract.
Every rpc node stored a forward diff of 99 to 110 bytes a transaction for this purpose, and only tests read it. Reading a state through forward diffs means starting from an old snapshot, and they say nothing of the moments inside a block.

## Store what each write replaced

A key's value before some transaction is what its first write from then on replaced. If no write follows, it is the value in a block that memory still has. So a read is one seek at any age, and a trace runs one transaction and not the 99,999 before it.
A prototype with sorted parts of its own took 89 bytes and 1.4 to 1.8 µs a transaction, read an old account in 4 µs, and ran a past transaction in 32 to 41 µs. It took the replaced values as given. It cannot give old proofs.

## Where the replaced values come from

| Option | Verdict |
| --- | --- |
| The fast executor's undo list | It has the values. But it has no marks between transactions, the reference executor would need the same, and it knows nothing of inner payments, which [the index of wallets](wallet-index.md) needs. It also puts work on the one thread that the chain waits for. |
| A diff of the two tries | It gives only each block's ends, and only hashed keys. |
| **Run each finalized block again, on plain revm** | Chosen. It takes 27 to 29 µs a transaction on a thread of low priority, and shares nothing with the pipeline. The same code serves blocks that are derived later. |

A refused transaction leaves nothing behind, so the included ones alone give the block. Each one's gas is compared with its receipt, and debug builds compare the state root too.

**That root check paid at once.** We had copied the rule that installs contracts at an upgrade. Meanwhile another change made the upgrade replace the gateway's code too, and the check failed. Both now call one function.

## The store

We used the project's LSM tables, and not the prototype's parts. Parts need merging, filters, expiry and a crash story of their own, and the tables have those, with checksums. The price is space and CPU:

| A transaction, half of them token transfers | Prototype | Built |
| --- | --- | --- |
| Bytes, just after the load | 89 | 300 |
| µs to store, with the index of wallets and compaction | 1.8, without those | Part of those, and 10 or 11 on the tables' threads |

That is from 1.1 million transactions on an optimised debug build, which also hashes each block's state again. One thread therefore records about 35,000 a second there. Parts would be the way to a third of the space.

Expiry is a sweep of the whole table, once the oldest block is a quarter of a window too old. A list of each block's keys would have doubled the writes, and eras in the key would have cost a seek for each.

## Falling behind must cost the payments nothing

Replaced values are useful only if they reach the head without a gap. Our first design put the recorder in the history's pipeline, where it would either slow the node or drop blocks. Instead it follows the published view by itself, and derives from the log whatever has left memory, but not while the node is overloaded.
After a wipe a second cursor does the same from an archived state. A checkpoint waits up to 5 s for the recorder, since a restart from a later block would leave a gap that only a long replay closes.

No peer's copy is taken, because nothing committed vouches for a value in the middle of a block.

Reads at first waited up to 3 s whenever any older block was still being derived, even if they needed none. That held up reads of the head just after a start too. They now wait only for what they need.

## Never another block's state

The store holds each block's hash, and a read names a block in memory whose hash it must have. So a store that a forced recovery has outdated, or that was copied from another chain, gives an error and is emptied.
The EVM takes no error from a read, so the view notes the first one, and the result is thrown away.

## Traces

revm-inspectors has geth's tracers. Its own limit counts only byte buffers, and a loop of five opcodes makes millions of steps that each copy the stack, and each list all the storage seen so far. So a wrapper charges every event about its size in the reply, and stops watching at 64 MiB.
The random tests found a crash in that wrapper: it asked the state before a transaction for code that the transaction had just made.
A model that tested the traces found that a reverted transaction's trace listed the logs that the revert had undone, because revm-inspectors 0.44.3 drops a failed frame's logs everywhere but in the outermost frame. The wrapper now clears those too, as geth does, at the one place where every tracer's result is made.

For a refused transaction we weighed an error against a trace. Tools that show a call tree want a result, so `callTracer` and the opcode list fail their outer frame with the reason. A state diff of something that never happened would be read as fact, so the other tracers give an error.

## Beside anvil

See [the manual](../docs/ethereum-methods.md#what-past-reads-cost) for the figures. Every method first took 6 ms, on the small chain as on the large one, where anvil took 0.1 to 2 ms on the small one. None of that was the store: a read waits for a check of Harrowgate's head, and checks were 5 ms apart.
We did not skip the check for old blocks, since it is also what stops a node from serving an undone one. A node now saves up 1,000 unused checks, and that alone brought the medians to 1.1 to 2.1 ms. What is left of the gap on a small chain is the check's own round trip.

anvil did not get through 1.1 million transactions in 480 s, by when it held 5.2 GiB. Kestrel took 153 s with all its roles on the same three cores.

### In a release build

We took the remaining 1.1 to 2.1 ms for the check's round trip, and that was wrong. A release build still gave 1.9 ms for every method, on both chains. But a read that came 5 ms after the last took only 1.0 ms.
Harrowgate starts its rounds of reads 1 ms apart so that they gather, and the timer adds up to another. A caller that waits for each answer gathers nothing.

So a round now starts at once if the last one had a single read, and nothing came while it ran. A crowd is spaced as before. Each build ran three times in turn, on two busy cores:

| Median on the small chain, ms | Before | After | anvil |
| --- | --- | --- | --- |
| `eth_getBalance` | 2.03, 1.87, 1.98 | 0.19, 0.23, 0.47 | 0.20, 0.07, 0.07 |
| `eth_call` | 1.88, 1.87, 1.93 | 0.31, 0.56, 0.53 | 0.09, 0.27, 0.23 |
| `debug_traceTransaction` | 2.00, 1.41, 1.94 | 0.35, 0.47, 0.50 | 1.50, 1.27, 1.09 |

The next gap is the check itself, which is about 0.2 ms, and 5 ms once a thousand reads have used up the saved ones. A read of an old block could reuse a check that passed a moment ago, but then only a clock would say that no restore had come between. We left it.
Tracing a whole block of 100,000 takes 24 to 33 µs a transaction, in a flat profile that is led by the tables' seeks. anvil took over a minute for a block of 10,000, so we left that too.

With both settings on and off in turn, at 1,500 a second, the rpc node took 255 to 273 µs a transaction against 232 to 244. Acceptance at p99 was 26, 27 and 34 ms against 26, 28 and 27. Nobody read the past during those runs.

## Ponder

We lost time on two of its own habits. Version 0.18 backfills only blocks that are over three minutes old, so on a new chain it found nothing to backfill. Moving the nodes' clocks across a restart did not age the chain, and the test pins 0.16.
It also starts at about 20 requests a second and speeds up slowly. A handler that read each payee's balance made thousands of distinct calls, and it estimated 21 to 34 minutes. The test's handler reads the payer's, which is one call a block.

A model that tested traces also saw a wiped node call a finalized transaction "not found" while it still fetched old blocks. The trace's lookup had skipped the check for a gap in the history, which receipts make.
