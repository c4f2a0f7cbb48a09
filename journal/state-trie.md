# The state trie

**Problem.** Every follower keeps a dozen or more uncommitted states, rewinds to any of them, and needs an
Ethereum state root and proofs for each. The largest target is 4,000,000 accounts plus 4,000,000 slots of one
token, with 150,000 leaves changed a block and seven such processes in 64 GiB.

**Published crates** (measured before this code existed; 150,000 of 4,000,000 accounts): eth_trie 2,600 ms,
ethrex-trie 1,000 ms, a copy-on-write prototype on 16 threads 67 ms. So the trie is ours.

## Layout

These choices were argued from node counts. Only the chosen layout was built.

| Option | Why not, or why |
| --- | --- |
| Children's hashes inside the parent | Saves reading siblings, but copying a pointer touches the sibling's count on the same cache line anyway. A full branch would take 770 bytes against 310. |
| Buckets of leaves in one allocation | One miss fewer per read, but each write copies and rehashes about five leaves. |
| 8-byte tagged pointers | About 30% less memory per version, at the price of unsafe code. |
| A flat hash map beside the trie, for reads | Needs an overlay per version and nearly doubles memory. |
| **16-byte pointers that carry the branch's mask and depth** | Safe Rust, one allocation a node, and a lookup knows its slot before the branch is loaded. |
| **No extension nodes** | A branch stores the depth at which it forks. Updating, diffing and proving each have one case instead of three. |

Old versions are freed by one background thread. Freeing touches as many counts as building did.

## Measured

`RAYON_NUM_THREADS=8 cargo run --release -p kestrel-state --example measure -- WALLETS LEAVES`, one run on a shared
32-core EPYC VM with a load of about 8, so the figures are noisy. Changes are uniform, which is the worst case.

| | 400,000 wallets, 6,000 leaves | 4,000,000 wallets, 150,000 leaves |
| --- | --- | --- |
| Build genesis | 0.38 s | 3.2 s |
| Resident after that, with the inputs not yet returned to the system | 185 MiB | 1,741 MiB |
| Apply a block | 13 ms (60 ms of CPU) | 140 ms (1.05 s of CPU) |
| Each kept version | 3.2 MiB | 69 MiB |
| Read a random account, hashing included | 1.1 µs | 1.8 µs |
| A block's delta: size, write, read | 263 KiB, at most 15 ms, 9 ms | 6.4 MiB, 0.17 s, 0.15 s |
| Whole image: size, write, read | 36 MiB, 0.42 s, 0.44 s | 362 MiB, 3.5 s, 3.4 s |

The root of 100,000 transactions of 150 bytes takes 16 to 23 ms.

**Wrong guess.** The estimate for a large block was 0.4 s of CPU, mostly cache misses. The profile of the whole run has
31% in Keccak and 28% in the kernel clearing pages that the VM had never touched, which a node that frees as fast as it
builds should stop paying. Hashing several nodes at once with AVX-512 is the next gain, and was not tried.
