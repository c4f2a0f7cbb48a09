# A cheaper trie update

- **Topic:** Execution and state
- **Summary:** An update works on 128 changes at a time. The counts of owners stay.

**Problem.** Updating and freeing the trie is a third of a verifier ([the profile](rooflines-of-the-executing-nodes.md#the-profile)). Copying a branch raises the count of each child and reads its hash, and freeing the old
branch lowers each count: about ten siblings for each changed leaf. The profile showed that encoding a branch missed the cache on those hashes, although they had been prefetched and counted.

**Method.** A variant of `examples/measure.rs` applied uniform blocks, kept nine versions, and took the median CPU time of nine rounds, freeing included. Variants ran side by side, one on each of four cores of a busy EPYC VM,
with small pages. Each figure is the mean of two or three such runs, in µs a changed leaf. Runs differ by a tenth, so compare only within a group.

| | 400,000 wallets, blocks of 5,000 leaves | 1,000,000 wallets, blocks of 50,000 | |
| --- | --- | --- | --- |
| Before | 4.02 | 2.83 | |
| A reference keeps its hash aligned, and a branch is written straight into the batch | 3.69 | 2.81 | Kept |
| *Second group:* levels of up to 512 changes | 4.42 | 3.12 | |
| Levels of 128 | 3.70 | 2.63 | **Kept** |
| Levels of 48 | 3.55 | 2.74 | No more gain, and emptier lanes |
| Levels of 512, on huge pages | 3.38 | 2.33 | **Kept** for larger nodes |
| *Third group:* before | 4.53 | 3.24 | |
| Both changes that were kept | 3.87 | 3.03 | |
| And freeing prefetches two levels ahead | 3.71 | 3.07 | No sure gain |
| And each level prefetches its changes | 3.80 | 2.86 | No sure gain |

A level of 512 changes fetched about 1.4 MB on the way down, and a core's cache holds 1 MB. So the siblings were gone again on the way up.

**Huge pages** also took a checkpoint's comparison from 0.61 to 0.34 µs a leaf, and from 0.49 to 0.30. The study of 0.3.0 had found no gain from them, but that was at the reference load and across a whole cluster.
A follower already took them at 1 GiB, but by then its state lay on small pages, which are reused in place. It now takes them from the start with 900,000 wallets, not 2,000,000. They [cost about 100 MiB](idle-cost.md), so the reference deployment's verifiers stay without.

## Removing the counts

None of these was built. The counts cost about 2.4 µs a transaction with 1,000,000 wallets, which bounds each gain.

| Design | Why not |
| --- | --- |
| Free by version: each keeps a list of what it replaced | Whoever holds an old state, such as a snapshot that takes minutes, would pin all later garbage. It needs unsafe code. |
| A new branch shares the old one, and lists the slots that differ | It cuts the touches from 16 to about 6.5, but each read has one more miss, and dead children stay until the next full copy. |
| One flat page for 60 leaves, with its hashes | Updated in place, a prototype halved the root's cost. With a version for each block in flight, a block of 100,000 would copy 330 MB, against 78 now. |
| Buckets of 24 leaves | Hashing the larger bucket again costs what its siblings did, and more without AVX-512. |

Flat pages with one version, and undo records for the blocks in flight, are the next real step. They change how every old state is read.
