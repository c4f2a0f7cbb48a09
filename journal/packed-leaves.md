# Packing the trie's leaves

- **Topic:** Execution and state
- **Summary:** Small leaves share a bucket, which is hashed whole.

**Problem.** Each leaf had its own node, with a count and a hash: about 165 bytes with its share of the branches, for 43 bytes of key and value. Eighty verifiers could not fit 100 MiB each.
Changing a leaf also fetched each sibling's hash and raised its count, and freeing the old version lowered them all again. On a VM where [a miss takes 36 to 444 ns](layers-and-speculation.md#the-roofline),
reading, updating and freeing the trie took 16% of a builder's CPU before any hashing.

[The first design](state-trie.md) turned buckets down because each write would hash about five leaves again. That was before Keccak ran eight lanes wide, at about 50 ns a permutation.

| Option | Outcome |
| --- | --- |
| Leaves inline in the lowest branch, with their hashes | Argued: no more hashing, but each version copies twice the bytes. |
| One page for each subtree of about 60 leaves | Argued: the fewest misses, but a small block would copy 3 KB for each change. |
| Buckets of fixed entries, 64 bytes each | Argued: simpler, and half as large again. |
| **Buckets of up to 12 leaves as bytes, with only the top hash** | Chosen. |

A contract points at its storage, which bytes cannot do in safe Rust. So it keeps a leaf of its own, and splits the bucket that it falls into. The root does not depend on the layout,
so buckets need not be canonical, and are never merged again. A proof, a comparison with a branch, and a large update all turn a bucket into the branch that it stands for, and go on as before.

## Measured

The chain's benchmark with 4,000,000 wallets and blocks of 800,000, on an 8-core EPYC VM, one run each, with nothing else changed.

| For each transaction | Before | After |
| --- | --- | --- |
| The whole process | 21.7 µs | 18.1 µs |
| Walking the trie to read | 0.91 µs | 0.67 µs |
| Walking it to update | 1.07 µs | 0.42 µs |
| Freeing, blocks included | 1.93 µs | 0.85 µs |
| Keccak for the three roots | 1.24 µs | 1.61 µs |

A leaf now takes about 60 bytes (argued). We had expected versions to shrink too, and a block in flight went only from about 700 to 640 MiB: a changed bucket is as large as a leaf and its parent were.

**Cost.** Without AVX-512, and on a reference verifier, the extra four permutations for each changed leaf are scalar: about 2 µs a transaction (argued).

Comparing two tries now visits only values that differ, so a block's state diff no longer depends on which executor made it.
