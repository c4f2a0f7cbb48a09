# Buckets that split later

- **Topic:** Execution and state
- **Summary:** Buckets of 48 leaves keep a wallet under 150 bytes, at a cost to blocks in flight.
- **Overturned by:** Overturned by [state-in-place](state-in-place.md)

**The problem.** A model that prototyped designs for scale found that a wallet takes 127 to 198 bytes, depending on the state's size. The target is under 150 at every size, and 200 million wallets in a node of 40 GiB.
A bucket of 13 leaves split into about nine, with under two leaves each. A leaf takes 45 bytes, and a bucket [about 80 more](rooflines-of-a-large-state.md). Keys are hashes, so all buckets split at about the same size,
and the pattern repeats with each factor of 16: the worst sizes were 1.2, 20 and 320 million wallets.

## Options

| Option | What it gives | Verdict |
| --- | --- | --- |
| A leaner bucket: 8-byte pointers, a 32-bit count, and keys without their shared prefix | About 150 bytes at the worst size, estimated | Not built. It needs unsafe code, and only just meets the target. |
| Buckets of 32, hashed whole at each change | About 35 permutations a change, against 10 | Not built |
| Buckets that split in two, by the top bit of a nibble | Smaller copies than the next row | Not built. A node would no longer be a node of Ethereum's trie, which proofs and comparisons rely on. |
| **Buckets of 48, which keep the hash of each group of leaves under one slot** | A change hashes its group, the lone leaves and the top: about 12 permutations. | **Kept** |

With 40 the worst size would still take about 149 bytes, by calculation.

## Measured

`MIMALLOC_PURGE_DELAY=0 measure WALLETS 8750`, from `crates/state/examples`, once for each, without huge pages. Each size also stands for 16 and 256 times as many wallets.

| Millions of wallets | 0.75 | 1.06 | 1.25 | 1.69 | 2.06 | 2.63 | 3.13 | 3.5 | 4.19 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Bytes a wallet, with 12 | 164 | 197 | 199 | 188 | 177 | 165 | 155 | 150 | 142 |
| With 48 | 130 | 130 | 130 | 128 | 128 | 131 | 139 | 143 | 142 |
| A kept version, bytes a changed leaf, with 12 | 685 | 649 | 656 | 703 | 737 | 769 | 794 | 811 | 841 |
| With 48 | 970 | 1,267 | 1,451 | 1,843 | 2,181 | 2,413 | 1,827 | 1,263 | 880 |

**It is a trade.** A change copies its whole bucket, so in that range of sizes each block in flight takes up to three times the memory. On an overloaded machine, where times are rough, an update took a fifth more CPU at 1.25 and 2.6 million,
a read in a batch 1.6 to 2 times as much, and a checkpoint's comparison 2.3 to 2.8 times. At 6.25 million, which stands for 400,000 and 100 million, nothing changed.

By these figures, at 30,000 transactions a second a node comes out ahead near 20 million wallets and from 200 million on, and behind by 1 to 2 GB near 2.5 and 40 million. At the reference load the difference is small wherever it is a loss.
It was kept because the gain falls where memory runs out: 7 GB at 200 million, and 22 GB at 320 million. The earlier layout is in the parent of the commit "Split a bucket at 48 leaves, and keep the hashes of its groups".

With 200 million wallets, the benchmark of execution held 30,000 a second for 19 blocks, and grew from 29.5 to 32.6 GiB. That counts 3.7 GiB of its own addresses. It keeps the genesis state, which would explain why it was still growing. The earlier layout was not run at that size.
