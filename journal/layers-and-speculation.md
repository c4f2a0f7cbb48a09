# An executor for 400,000 transactions a second

- **Topic:** Execution and state
- **Summary:** Writes go to immutable layers that other threads speculate on, and a block is sealed while its child runs.
- **Overturned by:** The layers: [waves](waves.md)

**Problem.** Every builder, verifier and rpc node executes the whole chain. At 400,000 transactions a second on eight cores, one thread has 2.5 µs for each, and the process about 15 µs.
The old benchmark timed only the executor. The new one drives a whole `Chain` from packed batches to commits, with eight blocks in flight:

    MIMALLOC_PURGE_DELAY=600000 cargo bench -p kestrel-chain --bench execution -- builder 4000000 400000 30

It showed 7 to 10 µs on the executing thread and 23 to 29 µs in all. All figures here are from one 8-core EPYC VM (Zen 5), one run each. Its blocks vary by a fifth.

## The roofline

We first wrote it from the processor's speed, as 1.2 µs on the thread and 10.6 µs in all, and the first build took three times the one and twice the other. A ten-line C program showed why. On this VM a
dependent cache miss takes **444 ns**, an independent one 36 ns, and the first touch of memory **5.8 s a GiB**. So the limits are in misses and in fresh bytes:

| For each transaction of the reference mix | Amount | Least time | Measured at the end |
| --- | --- | --- | --- |
| Unpack and decode | 2.5 Keccak permutations | 0.3 µs | 0.55 µs |
| Read ahead, and speculate on revm | 2.9 keys of about 8 independent misses; 0.46 token transfers | 2.0 µs | 3.6 µs |
| The executing thread | 0.08 legs and a few conflicts on revm; 3.4 writes; 0.9 KB of records | 1.0 µs | 1.8 µs |
| The three roots | 1.6 changed leaves; about 25 permutations at 50 ns | 2.3 µs | 4.6 µs |
| Free it all | About 5 allocations, cold | 0.3 µs | 0.5 µs |
| While the blocks in flight first grow | 830 fresh bytes | 4.5 µs more | 2 to 10 µs more |

The amounts and the least times are argued. The last column is a profile's shares of 11 µs.

## Where the block's writes live

A third of the speculations on the parent's state fail in a large block, so they must read a recent state while one thread changes it.

| Option | Outcome |
| --- | --- |
| Fork and join for each window, as in the prototype | Argued: the phases add up, to about 2 µs, and every join waits for a pool that may be sealing. |
| One table behind sharded locks | Argued: the executing thread misses the cache on every key, and can wait for a thread that has lost its core. |
| One table of atomic words. Torn reads are harmless, since values are checked. | Argued: the cheapest for that thread, but it must grow in place, and a snapshot copies 130 MB. |
| A flat copy of the whole state | Argued: 700 MB more, and checkpoints have no addresses to fill it from. |
| **Immutable layers over the trie** | Chosen. |

The executing thread writes to a table of 4,096 entries, and then freezes it. It checks a speculation only against the three or four layers frozen since. Other threads merge
eight layers into one, twice. One structure then gave four things that we had planned apart: a snapshot is a list of pointers, a child starts on its parent's layers, hashing
ahead is replacing some layers with a trie, and a rollback writes the old values again wherever the new ones have gone.

The price is that a key is looked for in about twenty layers. With hashbrown that took 2.2 µs a transaction with its batch, in three dependent misses and one false tag in ten.
Our own table has a filter of one word for each key, and each later step can be prefetched. It now takes 0.8 µs with the same batch's other work, and is still the largest item of that pool.

## Sealing

The child needs its parent's hash only for `BLOCKHASH`, which waits for it. A new way for execution to stop would not block, but a pending call would then have read zero.
The wait cannot deadlock, because speculation has its own pool. It needs one anyway: rayon's threads take no new job while a seal has work to steal.

Each seal runs on a thread of its own, also in the simulation. There the next advance joins it, so a seed still replays exactly, and the child still runs on an unsealed parent.
A node asks to be woken instead. That broke an assumption: rpc nodes took "no work" to mean "waiting for Harrowgate", and one test saw a stale pending state. They now ask `is_busy`.

Transactions and receipts are hashed 4,096 at a time, since such a run is a subtree that depends on nothing else. The state can be hashed early only at a price, since its upper branches
are hashed again each time. Eight equal parts would double the work (argued). So only the lead builder does it, at 2/3 of the block, 8/9 and so on, and not when it is late.

## What each step gained

These builds followed each other, so each row has all those above it. Each figure is the mean of the last three blocks.

| Build | The executing thread, µs | The process, µs | tx/s |
| --- | --- | --- | --- |
| Before | 8.6 | 27.1 | 93,000 |
| Layers, and sealing beside the child | 4.0 | 24.9 | 229,000 |
| A filter for each layer | 3.2 | 21.7 | 285,000 |
| [Leaves packed in buckets](packed-leaves.md) | 2.7 | 18.1 | 323,000 |
| Known hashes, runs hashed by their shape, and a Keccak that had become twice as slow | 2.2 | 16.6 | 377,000 |
| That Keccak mended, and batches unpacked eight lanes wide | 1.8 | 11.0 | 486,000 |

The last build gave 334,000 a second and 14.7 µs twenty minutes later, while other VMs were under load, and the final code 388,000 and 14.1 µs. So a difference of under a third between two rows is not sure by itself, and the profiles are the better evidence.

These were then turned off one at a time, with one block in flight. Two runs with everything on gave 2.67 and 2.49 µs of wall time for a transaction.

| Without | Result |
| --- | --- |
| Speculation, but still reading ahead | 4.38 µs |
| Sealing beside the child | 2.75 µs for the lead builder, which has little left to seal. A follower took 2.70 µs, against 2.35. |
| Hashing the state ahead, at 250,000 a second | Sealed 262 to 644 ms after the cut, against 58 to 133 ms with it. It costs the lead 2 µs of CPU. |
| That, and hashing the lists ahead | 317 to 512 ms, so no gain showed from the lists while the whole state was left. They are 0.7 µs of CPU that would otherwise follow the cut (argued). |
| An instruction of our own that reused the hashes which found a token's balances | 2.42 µs. A profile had promised 0.5 µs of CPU, and no run showed it, so it was deleted. |

Batches of 256 steps and layers of 8,192 entries changed nothing.

## The lead builder in a cluster

At 170,000 a second on 22 machines, the lead's executing thread took 5.1 µs for a transaction, and a standby's 3.4 µs. The benchmark has no book, no tombstones and no wrong predictions.
In that profile, searching the settled IDs' memtable was about 6% of the thread, and asking twice whether a sender has a tombstone about 6%. Each now has a filter in front, which has not been timed in a cluster.
The book's maps were 7% more. And 114 wrong predictions rewound an eighth of the records, 11,000 each, which is Harrowgate's round trip under that load. That is the next thing to cut.

## Wrong turns

- Loading Keccak's lanes in registers made the function too large to inline, so each vector instruction became a call and the process took 105 µs. Once inlined, one loop of the
  round stayed rolled, which doubled the hashing time unseen behind other gains. The round is now unrolled by hand. No test can see either, so run the benchmark after a new compiler.
- We expected the executing thread to stay the limit. After the first build the eight cores were.

## Limits of a block

A block of 800,000 has about 24 Ggas, 128 MB, 64,000 legs and over 10 s of metered work, and 4 s of work filled one. The limit on work now grows with `blockGas`, so an old chain keeps a small one.
A full block never throttled a flood, since the next starts at once. The budgets of heavy work do, and they follow the log's time. A full block of legs with the longest texts no longer
fitted one Raft command, which would have halted the chain, so that bound went from 16 to 48 MiB.

## What was deleted

| | Why |
| --- | --- |
| [Letting the lead seal first](sealing-first.md) | The lead now has little left to do at the cut. This was argued, and not timed on a shared machine. |
| [Touching memory ahead](fresh-memory.md) | At 200,000 a second on a new chain, the median block was sealed 50 and 152 ms after its cut with it, and 259 and 145 ms without, in two alternated pairs. The VM was a quarter faster during the first. No sure gain, for 0.5 GiB. |
| Short time slices | With a whole cluster on the VM at 6,000 a second, p99 to accepted was 45 and 75 ms with them and 82 ms without. Overloaded at 25,000, the worst window was 11 and 12 s over the floor with them, and 0.6, 5.7 and 8.0 s without. No sure gain. |

## Guards

Random contracts, whose results depend on all that they read, run on both executors with tiny layers, wrong predictions, rewinds and early hashing. We planted twelve bugs: slots or
mere reads not checked, a layer skipped in the check or the hash, two swapped in a merge, a stale cache, a lost rollback, a zero `BLOCKHASH`, and others. The test caught each one.
Ethereum's specification runs 500 such blocks.

## What is left

- A node that starts at the full rate is a third slower until its memory has grown, which takes the first ten blocks.
- Every leg runs on the executing thread. Running the gateway natively would be a second copy of its logic.
- A transaction that reads its parent's hash stalls that thread for the rest of the seal, once a block. Only near the highest rate does that cost throughput (argued).
