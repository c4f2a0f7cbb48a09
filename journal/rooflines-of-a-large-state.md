# Rooflines of a large state

- **Topic:** Execution and state
- **Summary:** What a start with 100 million wallets must cost.

Release 0.3.0 holds 100 million wallets in 11.8 GiB and executes on them, but it starts slowly. A model that prototyped designs for scale measured 29 s to read the state from disk on six cores,
and estimated over 144 s from a peer. The targets on 32 cores are 10 s and 60 s. These limits were worked out before any change.

A wallet is an account and a token's slot, so there are 200 million leaves, and a snapshot of them is 9.2 GB. A Keccak permutation is taken at 150 ns on AVX2's four lanes.

| Step | The work | Core-seconds | On 32 cores | On 8 |
| --- | --- | --- | --- | --- |
| Hashing the trie | One permutation for each leaf, and half of one for its share of the branches | 45 | 1.4 s | 5.6 s |
| Decoding, packing and allocating | About 100 ns a leaf | 20 | 0.6 s | 2.5 s |
| Fresh memory | 12 GiB, cleared at 5 GB/s a core | 3 | 0.1 s | 0.4 s |
| **A start from a snapshot in the kernel's cache** | The three above, beside one thread that reads 4 GB/s | 68 | **2.3 s** | **8.5 s** |
| The same from a disk of 1 GB/s | | | 9.2 s | 9.2 s |
| The same from peers, at 10 Gbit/s | TLS adds 1 ns a byte at each end | 77 | 7.4 s | 9.6 s |
| Genesis | Also three permutations a wallet for its two keys, and two sorts | 135 | 4.2 s | 17 s |
| The development wallets' addresses | 15 additions of points and a hash, at 2.5 µs | 250 | 8 s | 31 s |

A start must hash everything, because it checks the root and trusts neither its disk nor a peer. So on 8 cores a standby verifier cannot load such a state within a proof, and must verify all the time.

What stood between the release and these limits:

- A start applied 12 MiB of frames at a time, and read, gathered and freed each group on one thread.
- Deltas could add up to the snapshot's size, and were applied after it. Each of their leaves then costs a path of the trie, which is about ten times a leaf of the snapshot.
- A node with an empty disk first built genesis, and kept it while it took a snapshot, from one peer at 64 MB/s.
- The devnet and the bench each derived every address with libsecp256k1, and the bench read every balance twice through `eth_call`.

**Memory.** A leaf's key and value take 45 bytes, so the floor is 90 bytes a wallet. Each bucket adds about 80: its hash, its count of owners, its length, its parent's pointer and the allocator's rounding.
To stay under 150 bytes a wallet, buckets must therefore average about three leaves. Just after they split they average 1.7.
