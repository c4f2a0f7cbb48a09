# Waves on shared cells

- **Topic:** Execution and state
- **Summary:** Other threads plan transactions on shared cells, and one thread does only their arithmetic.

## The problem

With [the state in place](state-in-place.md) and [learnt paths](learnt-paths.md), a follower's pipeline still took 0.85 of release 0.5.0's CPU, and its executing thread 0.52. The aims were 0.45 and 0.3.
Nobody had profiled that pipeline, so we began there: `perf` on the execution benchmark, with 20 million wallets, on four busy cores of an EPYC with AVX-512.

| Threads | ns a transaction | Of which |
| --- | --- | --- |
| Hashing | 7,180 | Keccak 3,170; encoding nodes 1,940; waiting for leaves 540; sorting and gathering 300 |
| Speculating | 3,590 | Searching and merging about twenty layers, and copying accesses, about 1,400; reading the trie 750 |
| Executing | 1,580 | Flat: copies 140, layers 140, undo entries 75 |
| Unpacking, freeing and sealing | 990 | |

## Prefetches were being dropped

The hottest instructions were loads of lines that had just been prefetched. A small program read five lines at each of 256 random places in 1 GiB, on the same processor:

| Before the reads | ns a place |
| --- | --- |
| Nothing | 355 |
| All prefetched into the first cache, as the product did | 175 |
| All touched by real loads | 106 |
| Each prefetched four places ahead | 81 |
| **All prefetched into the second cache** | **71** |

We infer that this processor drops requests for the first cache once its queue of misses is full. One constant changed, and the time spent waiting for a written leaf fell from 380 to 140 ns a transaction.

## The executor

| Option | Outcome |
| --- | --- |
| Keep the layers, and tune them | Every read probed about twenty filters, every write was inserted up to three times and merged, and each speculation moved about 1 KB between cores. Those costs are the design's. |
| A prototype's waves: stop, give keys cells in 32 partitions, and then execute | 0.19 µs serial without the rules, and 5.9 µs in all against 9.9. But it needs thousands of transactions at once and a barrier for each phase, and a lead builder gets a few hundred at a time. |
| Cells that only the executing thread can see | No atomics. But planners would see values up to two blocks old, so speculation on revm would fail more often, and a snapshot would need a copy. |
| **One table of cells, to which any thread adds, and which one thread writes** | Chosen. A block has about one, and a wave can be of any size. |

- **A plan names cells, and holds nothing that depends on their values.** So it never goes stale, and a busy account costs what any other does. A token transfer leaves its amount, four cells' numbers and its log.
- **Paths that only the state tells apart are siblings.** A token has one for a new holder and one for an emptied balance. Registers that depend on the state are odd and the rest even, so siblings number their inputs alike, and the executing thread tries up to eight.
- **A planner may hope.** Money that has yet to arrive looks like a call that will fail. So the planner goes past a failed guard on the state, which is tested again at the call's turn. A score of how that has fared turns it off while most such calls do fail, since those are better run on revm in parallel.
- **Planners may read a cell while it is written.** They can find a mixture of two values, which is only one more state that will not stand. But recording a path runs a call three times, so those runs now share one set of reads.
- **A snapshot is a number.** A cell that is written again keeps its older value only if a snapshot was taken in between. Before, each snapshot copied up to 4,096 entries on the executing thread.
- **A kind of call whose recording failed rests** 16 times as long before the next.

With cells alone, the executing thread gained almost nothing: 1.24 µs against 1.30. We had blamed the layers, but its time was in the rules, which moved a result of 176 bytes five times and kept a mark of 250 for each step.
So a run of *plain* transactions, which share a timestamp and have no legs, now takes a short way with one mark. A rewind into a run counts its receipts again, and is still exact.

Our first condition for a run listed all that moving the clock can expire. Removing three of its four parts failed no test, and a new rule would have had to be added there. The condition is now that the step before changed nothing that waits, which needs no such list.

## Encoding nodes

Each level of nodes used to be hashed before the next was written, through several lists and a vector's checks for each byte. Now one walk writes every node at once, with holes for its children's hashes. That took encoding from 1,940 to 1,260 ns, in one profile of each.

## Measured

This is `cda257f6`, which has release 0.5.0's executor and trie, against `bebea352`, alternately, three times each, with a new seed for each pair. Both ran the newer benchmark.
Each job had 8 cores of an otherwise idle 32-core EPYC VM **without AVX-512**, and up to four jobs ran at once. Figures are µs a transaction, in the order of the runs.

```sh
cargo bench -p kestrel-chain --bench execution -- follower WALLETS 150000 SECONDS SEED TOKEN [PATTERN]   # 20 s with 100 million, and otherwise 12
```

| Wallets and traffic | All threads, before | After | Executing thread, before | After |
| --- | --- | --- | --- | --- |
| **100 million, OpenZeppelin's token** | 30.1, 23.7, 20.5 | 14.3, 14.4, 14.6 | 2.49, 2.25, 2.07 | 0.85, 0.86, 0.85 |
| The same job beside it | 30.5, 23.1, 19.8 | 14.8, 15.4, 14.9 | 2.65, 2.11, 1.84 | 0.87, 0.93, 0.85 |
| 100 million, a token with no path | 30.6, 22.0, 19.4 | 15.2, 14.7, 15.3 | 2.52, 2.37, 1.78 | 0.80, 0.75, 0.81 |
| 10 million | 22.5, 19.7, 19.5 | 10.1, 10.8, 10.6 | 2.40, 2.29, 2.28 | 0.62, 0.64, 0.66 |
| The same, with the short way turned off | | 15.2, 14.4, 16.6 | | 1.22, 1.30, 1.28 |
| The same, with four accounts in most payments | 24.6, 20.4, 19.7 | 11.0, 11.1, 11.4 | 5.19, 5.39, 4.70 | 0.85, 0.80, 0.81 |
| The same, with money spent as it arrives | 14.2, 13.0, 13.7 | 6.7, 6.7, 6.6 | 3.88, 3.68, 3.97 | 0.61, 0.60, 0.60 |

**Both aims are missed with 100 million wallets.** By the medians, all threads take 0.61 of what they did, where the aim was 0.45, and the executing thread 0.38, where it was 0.3. The pairs give 0.47 to 0.71, and 0.34 to 0.41, since the old build sped up from run to run, for no reason that we found.
Eight cores went from 237,000 to 331,000 a second to 506,000 to 524,000, and from 21.8 GiB to 16.2. These gains include the state in place and learnt paths.

The smaller jobs ran one after another, so each had different neighbours, and their rows cannot be compared with each other. Without the short way every thread was slower, which it cannot have caused. As a share of all threads, the executing one fell from 8.3% to 6.1%, so the short way alone gains about a quarter.
That switch left the last block's hash as it was. The two builds' hashes differ, because version 6's manifest changed between them.

The other changes' own gains come from one profile each on a busy machine, where they can be told apart by thread. Cells took planning from 3,590 to 2,500 ns. The manifest's four long parts are now made side by side, which by that profile takes about 30 ms off the seal of 300,000 transactions; we have not timed it.

**What stands in the way.** With AVX-512 on that busy machine, Keccak alone took 3.7 µs of about 10.5, and without it a permutation takes over twice as long. With 100 million wallets a transaction needs about 47, of which 14 hash again the neighbours of a written leaf.
No other function has over 6%. On the executing thread, the 8% of transactions with legs take over a quarter of the time, and about a quarter of that is the gateway's running hash, which is serial by design.

## The reference runs none of it

A reference participant ran the new trie, so a wrong root would have committed. A third, simple trie would have been shorter than release 0.5.0's, but would have needed its own deltas, spans and snapshots. So the tests' oracle became a crate, and a process chooses its trie when it starts.
The reference also takes its roots of transactions and receipts from alloy, and never the short way. Every devnet has such a participant, so each cluster test now compares the two tries.

## How it is checked

Seeded logs with gaps, repeats, outages, blocked wallets, cut-offs and false kept orders must give the reference's blocks, with rewinds to any step. Those tests caught our one bug at once: the copy that a snapshot keeps was taken for a write to address zero.

We switched off 48 guards, one at a time. The first tests caught 33. Of the rest, six went with the first condition or were implied by others, and the other nine got cases of their own. One of those cases had been jumping to the wrong place, and so tested nothing.
No test shows the guard that makes a recording's reads repeatable, since that needs a race.

## What did not pay

| Idea | Result |
| --- | --- |
| Copying AVX2's numbers limb by limb, since `memcpy` took 11% of a signature check | `memcpy` fell to 2%, but the check took 7.6 to 7.8 µs against 7.5 to 9.1, and recovery 2% less. Kept, since it is ten lines. |
| Keeping the even and odd lanes apart through a square root | It was in the same run, and showed nothing more. Dropped. |
| Waves of 256 or 512 | No difference that a busy machine could show. |
| A better Keccak kernel | Its rounds are 80% of its time, with 410 instructions for four against a least of 360. |
| Keeping each leaf's hash | Not built. By our count it would save 14 of a transaction's 47 permutations with 100 million wallets, for 6.4 GB more in every follower. An rpc node has no room for that. |
| Snapshots at most every five minutes, and deltas on several threads | Not built. Together they take about 1 µs a transaction on many machines. Spacing snapshots needs a larger disk and slows a start, and one thread's deltas carry over 600,000 a second. |
| The log carries the `y` of each signature's point | Not built, since it changes the log's format. Finding that square root is about a third of a check, and the hint would add 32 bytes to 171. |
| Larger default limits for a block | They already carry 400,000 a second. |
