# Rehearsing transactions

- **Topic:** Execution and state
- **Summary:** Other threads execute transactions speculatively for the one that executes the chain.
- **Overturned by:** Its structure: [executor-interface](executor-interface.md). The state that it reads: [layers-and-speculation](layers-and-speculation.md)

The aim was still 100,000 tx/s on 8-core machines. It was **missed**, and the change described here has been timed only on one
machine: no others could be rented after the two runs that led to it. Figures are measured unless marked.

## Each bottleneck in turn

Two runs of `9a289e9` on 15 machines ([Scale](figures-of-releases-0-2-and-0-3.md#scale)), with every thread's CPU sampled each second, a profile of each
machine, and each block's times taken from the nodes' logs.

| Suspect | What showed | Verdict |
| --- | --- | --- |
| The stores, the door, verifiers, the generator | At 85,000 a second the machine with both leaders used 4.9 of 8 cores, an rpc node's 4.8, a verifier's 2.9. Accepting took 91 ms at p99. | Not the limit. |
| The log's backlog limit | 1.56 million records at most, of 2.5 million. | Not reached. |
| Fresh memory | On a new chain, clearing pages took 23% of an rpc node's executing thread and 38% of a core in its pool, 20 s into the load. In the second run the pool's share was 9%. That chain had 52% of its first 10 s turned away. | Makes the first window the worst. Probably dearer in these nested VMs than on real hosts. Not fixed. |
| Rewinds | Offered 100,000, the leading builder rewound 47,000 records a second and the other 88,000, while 64,000 were carried. | A collapse that follows lateness; see [pacing](pacing-the-draft.md#it-collapsed-when-the-leader-was-late). |
| The executing thread | At 85,000, blocks were proposed 0.4 to 0.6 s after their cuts. At 100,000, three in a row came after 0.8, 1.3 and 2.6 s. The thread was 78% busy at 85,000 and waited for the seal besides, with five cores idle. | **The limit.** |

That thread's profile was flat. In percent of a core: the overlay's tables 10, Keccak 8, cache misses on each transaction and its bytes 8, decoding and
checking 8, fresh pages 8, the allocator 5, and the rest of revm about 15.

## Options

| Option | Outcome |
| --- | --- |
| Prefetch transactions, reuse the read-ahead's hashes, and write a table that can be prefetched | Argued: about a quarter of the thread, from three unrelated tricks, one a private copy of an EVM instruction. Only the prefetch was built. |
| Seal on another thread | Argued: a sixth of the interval, and every reader of a draft's parent would change. |
| Execute in parallel with versioned state and retries, as Block-STM does | Argued: a scheduler and a second kind of state inside the rules that verifiers rely on. |
| **Execute each transaction alone on the parent's state, and check its reads at its turn** | Kept. |

With 200,000 transactions among 4,000,000 wallets, about 7% touch something that the block has already changed (argued). So one attempt is
enough, and a failed one falls back to the ordinary path, which stays the definition of a block. The threads that read ahead already had the values.

Two things would have made every rehearsal fail. Each transaction pays the operator, so revm no longer does that and the draft adds the fee afterwards; one that really
reads the operator's account records it like any other. Each leg moves the gateway's running hash, so direct calls to the gateway are not rehearsed.

A transaction can be rehearsed and then refused for free, so a run of 128 stops after 500,000 heavy gas. Runs under 64 are not rehearsed, which leaves a
lightly loaded draft as it was.

The leading builder also decoded every transaction to find the gateway's. It now searches the bytes for the address first. That was not timed.

## Measured

The execution benchmark with 4,000,000 wallets, blocks of 200,000 and 8 threads, at `804b4ae` or just after, on a busy machine (load average 80 to 90). It was patched to rehearse
every other block and to rewind nothing. Each figure is the median of six blocks, in ms.

| Steps are pushed | Wall time, without and with | The executing thread's CPU, without and with |
| --- | --- | --- |
| All at once, as by a verifier or a late draft | 1,014 and 766 | 1,011 and 725 |
| 2,000 at a time, with none known beyond them | 1,215 and 1,068 | 962 and 676 |

The unpatched benchmark, which pushes 1,000 at a time, showed **no gain** in three alternating pairs of processes at load averages of 13 to 60: medians of 1,155, 1,273 and 1,102 ms
without, and 1,069, 1,017 and 1,229 with. In such small batches the thread waits for the rehearsals instead of overlapping them. The whole process used 0 to 24% more CPU.

I expected the thread's work to halve, and it fell by under a third. Its tables and the legs, which are still executed there, are what is left.
A quarter off execution would bring a block of 200,000 from 2.4 s to about 2 s (argued), which is no slack at all.

Whole clusters on one otherwise idle 32-core machine, at `56c4624`, one run each. The wait is the worst window's p99 above the floor.

| Load | Wait without, and with | µs a transaction in builders, rpc nodes and verifiers, without and with |
| --- | --- | --- |
| 100,000 a second for 26 s, with single replicas and one confirmer | +2.27 s and +1.14 s | 158 and 174 |
| 50,000 a second, with five replicas of each store and three confirmers | +0.53 s and +0.73 s | 278 and 294 |

So it helps where the executing thread is the limit, and costs a tenth more CPU, which may hurt on a full machine. It was kept for the first case, on thin evidence.

Breaking the check of values, or of the timestamp, each fails two of the three tests in `rehearsing.rs`.

## The long history that was not measured

A run to 50 million transactions on one machine, at 60,000 a second, was stopped after 9 million because the machine was needed, so it has no report and its promises were not checked.
It turned 39% of its first 10 s away, as the new chain on separate machines had. A restarted builder loaded its state in 1.7 s and then took 9.8 s to catch up, so under load a restart
is mostly the blocks in flight, which it must execute again while more arrive.

## What is next (argued)

- Run it on separate machines, with and without. If it gains nothing there, remove it.
- Even at 85,000 the wait was 1.1 s over the floor: about 0.5 s to propose, 0.2 s to commit and 0.2 s to tell. Hashing the transactions and
  receipts as they execute would shorten the first.
- Touch the memory that 17 s of load will need before the load comes.

## On separate machines

With rehearsal, [cheaper rewinds](cheap-rewinds.md) and [headroom](fresh-memory.md), the same kind of machines carried 100,000 a second for five minutes, with the thread 58% busy
(in a later run) and blocks proposed 0.3 s after their cuts. Before, the most was 85,000 for 16 s at +1.10 s, and a new chain offered 100,000 finalized 64,200. The changes were not timed apart there.
