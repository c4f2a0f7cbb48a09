# Lanes for AVX2

- **Topic:** Execution and state
- **Summary:** Keccak and the curve arithmetic are generic over AVX-512 and AVX2.

**Problem.** All the vector code needed AVX-512, and signatures its IFMA extension too. Many rented machines have neither, including some on which releases are compared. There a model that profiled 0.3.0 found
Keccak at 22 µs a transaction in every follower, and admission at 37 µs.

Figures are the best of many short rounds on one thread of a busy AMD EPYC (Zen 5), with the wider code turned off. Older processors have other ratios.

## Keccak

| Option | Outcome |
| --- | --- |
| The `keccak` crate's parallel permutation, or libcrux's four lanes | Not run. As far as we know the first needs a nightly compiler, and the second takes only messages of one length with SHA-3's padding. Trie nodes have all lengths. |
| A second copy of our sponge | Argued: the lanes' scheduling, padding and round would be written twice. |
| **One sponge over seven vector operations** | Chosen. |

| ns a permutation, in 512 messages | alloy, one at a time | AVX2 | AVX-512, before | AVX-512, after |
| --- | --- | --- | --- | --- |
| All 25 rotations, and then all five rows | 366 | 145 | 40 | 43 |
| **Each row finished before the next** (a quieter minute) | 260 | 100 | 36 | 38 |

The order of the round made no sure difference beside alloy's time: 2.5 and 2.6 times as fast. Padding now comes from a table of masks, since AVX2 has no mask registers, and that costs AVX-512 2 ns.

## Signatures

The study of 0.3.0 ranked only Keccak. But without IFMA a transaction's signature cost about 35 µs at the door and 16 in each verifier, so it was the larger item. We first guessed that four
32-bit multipliers could not beat libsecp256k1's one 64-bit multiplier by enough to matter. Counting instructions said 260 for four products, or about 20 cycles each against the library's 50, and it was built.

The point formulas, recovery and the sum are now generic over a trait with two implementations, so only the field arithmetic is new.

| Choice | Why |
| --- | --- |
| Nine limbs of 29 bits, not ten of 26 | 81 multiplications for 100. A 32-bit lane still has room for seven numbers, and the formulas need six. |
| Eight lanes of 32 bits, multiplied as even and odd halves | Additions, carries and blends take eight lanes at once, and nothing above the field changes its shape. |
| A product is reduced at once | Its 17 columns do not fit 16 registers, and their sums would overflow 64 bits in the formulas that subtract four. |
| Multiplication is a call, not inlined | Argued: a point addition would be 6,000 instructions, more than the cache of decoded ones holds. |

| µs a signature, by batch | 8 | 16 | 32 | 128 | 512 | 4,096 |
| --- | --- | --- | --- | --- | --- | --- |
| Recovery, libsecp256k1 | 37 | 37 | | 41 | | |
| **Recovery, AVX2** | 17.7 | 16.7 | | 16.6 | | |
| Recovery, IFMA, before and after | 5.7, 5.7 | 4.9, 5.0 | | 4.8, 4.8 | | |
| Check, our buckets on arkworks | 78 | 63 | 41 | 34 | 20 | 15.6 |
| **Check, AVX2** | 65 | 76 | 40 | 14.9 | 8.4 | 7.0 |
| Check, IFMA, before and after | 54, 64 | 28, 33 | 15, 17 | 5.3, 6.1 | 2.8, 2.7 | 2.6, 2.9 |

The library took 30 µs on the core that ran the AVX2 build, so recovery gains 1.8 times and not 2.4. Each build ran once, on its own core, and the last row's differences are within that spread.
Eight lanes cost as much as five lone recoveries, so a last set of four or fewer goes to the library, and so does a sum of under 24 signatures.

**Why it is safe.** [The guards](sender-recovery.md#why-new-curve-arithmetic-is-safe-here) are the same: the lanes never reject, the library checks each key against the curve, and a sum is compared with a point that the library
works out. Every test of the lanes now runs each kind that the processor has, since a machine with AVX-512 would otherwise never run this code. One more takes every limb to its own bound.

**Left.** There is nothing for ARM, which still uses the libraries and the scalar buckets.
