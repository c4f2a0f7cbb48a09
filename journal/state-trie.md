# The state trie

- **Topic:** Execution and state
- **Summary:** State is a copy-on-write trie, whose versions share nodes.
- **Overturned by:** Overturned by [state-in-place](state-in-place.md)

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

## A second pass

Hashing by then ran eight lanes wide, and was only a seventh of an update. The rest was waiting for memory and copying. Measured with
the same example at 4,000,000 wallets and 200,000 leaves, old and new binaries side by side, three times, at a load of 200 to 400:

| CPU | Before | After |
| --- | --- | --- |
| Apply a block and free an old one | 1.18 to 1.59 s | 0.65 to 0.88 s |
| Write its delta | 0.49 to 0.63 s | 0.11 to 0.30 s |
| Read it | 1.10 to 1.25 s | 0.56 to 0.66 s |
| Build genesis | 9.6 to 13.2 s | 6.0 to 7.8 s |
| Write an image | 2.0 to 2.9 s | 0.9 to 4.9 s |
| Read an image | 6.9 to 8.0 s | 6.4 to 12.4 s |
| 1,000,000 reads, 512 together | 0.60 to 0.83 s | 0.53 to 0.63 s |

The image's rows show no sure gain: half of reading one is the kernel clearing fresh pages. The root of a list of transactions did not change.

- **Count owners before writing new nodes.** A copied branch raises the count of about 12 siblings for each changed leaf. Each
  atomic increment took about 80 ns although its line had been prefetched. The guess is that it waits for earlier stores, and those went to freshly allocated, cold
  nodes. Doing a level's increments first, together with the next item, took a block from 0.92 s to 0.73 s.
- **Keccak's rounds are unrolled by four,** which roughly halved the permutation's share. The rolled loop had as many moves as logic instructions.
- Nodes are built in place and hashed afterwards, instead of passing through a 270-byte enum. A reference is stored as its RLP, beside the count.
  These, real prefetch instructions, and sorting 8-byte prefixes took a block from 1.2 s to 0.92 s. These steps are from separate runs.
- Comparing two tries opens 32 pairs of nodes at a time, so that their misses overlap.

**No gain.** Huge pages were already in use: the allocator asks for them, and they held 96% of a verifier's memory. Thin link-time optimisation
made no difference beyond the noise in the execution benchmark (11.9 and 12.2 s of CPU, against 11.1 and 11.9 s without, side by side). It raised
the cost of rebuilding only the binary and that benchmark to 10 minutes of CPU, about what building all twelve crates takes without it. Fat LTO was not tried.

**What is left** (argued) is the counts themselves, and the allocator's cold free lists: together about two fifths of an update. Removing them needs nodes that
are freed by version, not by count, and so unsafe code.
