# Rooflines of the executing nodes

- **Topic:** Execution and state
- **Summary:** What a builder, a verifier and an rpc node must cost, and where their time went.

**Problem.** At 20,000 transactions a second the 17 nodes of a small cluster spend 405 µs of CPU on each, and the seven that execute spend 240 of that. The aim is 180 for all.
This entry says what each role must cost, and where its time went before the changes that it links to.

## The primitives

A model that profiled release 0.3.0 estimated the floors on an Intel Xeon with AVX-512. We measured the same primitives again on a shared 32-core AMD EPYC (Zen 5) VM, at a load of 40 to 190. Each is the best of many
short rounds on one thread, but for the last. "AVX2" is the same processor with the wider code turned off.

| | Xeon | EPYC, AVX-512 | EPYC, AVX2, before | [After](lanes-for-avx2.md) |
| --- | --- | --- | --- | --- |
| A Keccak permutation, in a batch; alone | 80; 640 ns | 36; 260 ns | 260; 260 ns | 100; 260 ns |
| Recovering a key, in a batch | 6.6 µs | 4.8 µs | 30 to 41 µs | 16.6 µs |
| Checking a signature, in a batch of 4,096 | 3.4 µs | 2.6 µs | 15.6 µs | 7.0 µs |
| Touching a trie node that is not in the cache, with its prefetch | 12 ns (estimated) | About 70 ns | | |

So the arithmetic's floors hold, and the trie's does not. On a VM with small pages, misses overlap far less than the estimate assumed.

## The floors

In µs for a transaction of the reference mix, with AVX-512, and in brackets with AVX2.

| | Why | Builder | Verifier | rpc, one of two |
| --- | --- | --- | --- | --- |
| Signatures | A verifier checks each. An rpc node recovers half, and checks the rest. | 0 | 2.6 (7) | 3.7 (12) |
| Keccak | 50 permutations | 1.8 (5) | 1.8 (5) | 1.8 (5) |
| The trie | 1.6 changed leaves with ten siblings each, touched when a parent is copied and when it is freed; 2.9 reads | 2.7 | 2.7 | 2.7 |
| The EVM | Half are token transfers of 2 µs | 1 | 1 | 1 |
| Rules, tables, decoding, allocation, copies | About 30 allocations and 3 KB | 2.2 | 2.2 | 2.2 |
| Checkpoints, history, JSON and sockets | | 0.7 | 0.7 | 1.4 |
| **Floor** | | **8.4 (11.6)** | **11 (18.6)** | **12.8 (24.3)** |
| Measured on the Xeon, release 0.3.0 | | 26.5 | 28 | 52 |

## The profile

`perf record` (the VM has no counters, so this is its clock) of `kestrel bench` at 15,000 a second for 30 s, with 1,000,000 wallets, one replica of each store, one verifier, two builders and two rpc nodes.
The build was from shortly after 0.3.0. It is one run on the busy EPYC, in µs a transaction.

| Threads | Lead builder | Other builder | Verifier | Largest items |
| --- | --- | --- | --- | --- |
| Executing | 8.3 | 5.1 | 3.3 | Scalar Keccak, reading the trie, revm and the allocator, at 0.4 to 0.8 each on the lead |
| Speculating | 2.2 | 5.1 | 4.5 | The same |
| Sealing | 8.1 | 6.3 | 6.1 | Updating the trie 1.4 to 2.1, Keccak 1.2, encoding nodes 1.3 |
| Freeing | 1.9 | 1.3 | 1.5 | Lowering the counts of trie nodes |
| Feeds, signatures, checkpoints | 7.1 | 6.1 | 7.3 | In the verifier, the sum 1.5, and a scalar hash that nothing used 0.5. In builders, no item over 0.4. |

The profile is flat: with AVX-512 no function has a tenth of any role. So there the gains are many and small: [the trie](a-cheaper-trie.md), [the allocator](a-cache-before-the-allocator.md),
[two scalar hashes](hashes-that-were-made-twice.md) and [the compiler](a-profile-guided-build.md). Without AVX-512 it is not flat, and [lanes for AVX2](lanes-for-avx2.md) gain more than all of those together.

**A wrong guess.** A fifth of each rpc node's samples were on its threads for heavy reads, which looked like a regression. They were the bench reading every balance before and after the run.

## When idle

An idle devnet was watched for 20 s, on an optimised debug build. An active verifier woke about 100 times a second and a standby 65, at over 0.1 ms each, and a builder 430 times. No pool spun, and no function of ours
had 1% of a verifier's samples: the time is the wakes themselves, for the feeds' heartbeats and the twins' calls. So only fewer messages would lower it, and nothing was changed here.

## The result

On an idle machine without AVX-512, all 17 nodes went from 716 to 489 µs, with every change since 0.3.0, those in the replicas and the rpc node included. The aim there was half, and it was missed.
A verifier went from 53 to 29 µs, a builder from 43 to 29, and an rpc node from 105 to 65. That processor is older than the one behind the floors above. The ten replicas now take 214 of the 489, and gained least.

With AVX-512 there are only two rounds of small clusters side by side on the busy machine, at 6,000 a second: 12% and 15% less than 0.3.0. So 180 µs is still far off.
