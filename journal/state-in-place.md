# The state is updated in place

- **Topic:** Execution and state
- **Summary:** Versions of the state share one copy, in shards, and older ones read through undo lists.

## The problem

Every version of the state was [a copy-on-write trie](state-trie.md). A model that profiled the followers of release 0.5.0, with 100 million wallets, found:

| What | Measured |
| --- | --- |
| Sealing, and freeing old versions | 11.2 and 1.5 µs of a pipeline's 23.5 for each transaction, against a floor of 2.9 |
| A version in flight | 1,000 to 1,300 bytes a transaction, which is 4 GiB at 150,000 a second |
| Fragmentation | With 10.9 GiB live, 20 to 24 stayed resident. |

Rpc nodes of 32 GiB were killed at that rate. Most of a seal was not hashing: each new branch fetched 15 siblings, for their hashes and their counts of owners, and freeing it fetched them again.

**The roofline.** A changed leaf of a trie of 100 million needs its cell's six leaves, the cell's branches, and about five permutations above. That is 14 permutations, or 1.1 µs on AVX-512's lanes.

## The options

| Option | Outcome |
| --- | --- |
| Keep the nodes, and write those that have one owner | Not built. Versions would be cheap, but hashes would still lie in the children. |
| The prototype: one array of pages at a fixed depth, under 4,096 locks, with one chain of undo lists | It took the pipeline from 23.5 to 14.3 µs, and its peak from 31.4 to 18.5 GiB. But chosen keys overflowed a page, small tries needed the old code, and a proof took 24 to 45 ms. |
| That for large tries, and the old trie for the rest | Two tries to keep right, and a conversion between them. |
| **A copied top over shards that are updated in place, each with its own undo lists** | Chosen. A small trie is one shard, so there is one mechanism for every size. |

## How it works, and why

- **Pages.** Up to 12 KiB of leaves lie in one run of bytes, as 16 cells. A page splits when it is full, or when one cell passes 2 KiB. That bounds a write under chosen keys at about 60 leaves, where it was 48.
- **Hashes are a cache in the parent.** A write zeroes those above it, and hashing fills in what is missing. A node that lies inside its parent is simply never cached, so it needs no case of its own.
- **Shards** split as they pass 128 KiB near the top, and 2 to 4 MiB from the third level. A split is a copy, since old versions keep the old shard. Neighbours have different limits, or all of them would be copied in the same block.
- **A rewind** is one more step that takes back the later lists and makes the new writes. It costs only the shards that it touches, and every dropped block stays readable.
- **A proof of an old version** copies the pages that have changed in one shard, takes back the lists there, and hashes those again.
- **Locks.** A seal holds a shard's write lock only while it moves leaves, and hashes under a lock that lets readers in. By our estimate, hashing under the write lock would have stalled the readers of 4 million wallets for most of each seal.
- **A version that is held for long** has its later lists merged, geometrically. So it pins about one copy of each shard at most, as it did before, and not 50 bytes a write for ever.

## What the design first missed

The interface did not change, so every caller stayed correct. But three of them make blocks that are not the chain's, and two lines of states on one copy undo each other at every step. We found them by listing the callers, and no test would have.

| Caller | In place it would | So it |
| --- | --- | --- |
| `eth_simulateV1` | Let any client rewind shards under the seal | Makes drafts, which lie over the copy and are hashed as proofs are |
| The forecasts that run while Harrowgate is away | Undo each other, at a cost that grows with the outage | Make drafts with no hashes. Their blocks' ends are guesses, so their hashes were too. |
| The recorder of past state, once it has fallen behind | Rewind hundreds of blocks for each of its own | Copies each shard when it first writes there |

Detecting a rival line by itself was considered. The chain would then be the one that finds its shard taken, and would pay for the copy.

Spans are now cut by the newest version's pages, so a span of an old version can have none of a contract's slots. The reader takes such a frame to mean that no more follow. So the writer leaves the account out of it, and release 0.5.0 still reads these files.

## Measured

This is the change alone: the same commit with it and with it reverted, alternately, three times each, on an EPYC VM of 32 cores. Each job had eight cores, and four jobs ran at once. Both sides gave the same roots, block hashes and proofs.
The machine sped up by a third during the six runs, so each is listed, in order. `KESTREL_NO_AVX512` made no difference, so that processor probably has only AVX2.

```sh
cargo run --release -p kestrel-state --example measure -- 100000000 600000 24
cargo bench -p kestrel-chain --bench execution -- follower WALLETS RATE SECONDS [opaque]   # 26 s, or 120 at 1,500 a second
```

| The state alone, 100 million wallets | Copy-on-write | In place |
| --- | --- | --- |
| CPU for a block of 600,000 writes, s | 3.99, 3.38, 3.17 | 2.46, 2.30, 2.11 |
| A kept version, bytes a write | 644, 642, 643 | 90, 94, 87 |
| Resident with 12 versions and one held for 24 blocks, GiB, of which 1.9 are the tool's addresses | 23.4, 23.1, 23.3 | 15.1, 15.0, 15.2 |
| A read in a batch, of the newest version, µs | 0.90, 0.63, 0.59 | 0.33, 0.32, 0.30 |
| **The same, eight blocks back** | 0.75, 0.74, 0.59 | **1.09, 0.83, 0.81** |
| A proof of the newest version, ms | 0.013, 0.015, 0.011 | 0.017, 0.011, 0.011 |
| **The same, eight blocks back** | 0.019, 0.011, 0.011 | **1.46, 1.20, 1.13** |

| A follower's pipeline, µs of CPU a transaction | Copy-on-write | In place | Resident, GiB |
| --- | --- | --- | --- |
| 100 million wallets, 150,000 a second | 22.5, 16.3, 15.6 | 16.4, 16.8, 13.9 | 23.7 to 23.8; 16.7 to 17.5 |
| Of which the executing thread | 1.38, 1.09, 0.99 | 1.24, 1.23, 1.03 | |
| The same with `KESTREL_NO_AVX512` | 22.3, 16.0, 15.9 | 16.8, 16.2, 13.6 | |
| 4 million wallets, 150,000 a second | 15.0, 13.2, 13.4 | 12.8, 12.8, 11.1 | 5.5 to 5.7; 3.9 to 4.2 |
| The same with a token that is not recognised | 19.6, 18.8, 18.0 | 18.4, 16.9, 16.5 | |
| 400,000 wallets, 1,500 a second | 26.8, 24.7, 21.4 | 20.5, 22.9, 19.3 | |

**Memory fell as predicted, and CPU did not.** The state's own work takes 0.68 of what it did. But with 100 million wallets the pipeline's medians are equal, and its three pairs give 0.73, 1.03 and 0.89, where the prototype gave 0.61.
We have not explained that, and did not profile the pipeline. A write costs 3.8 µs here, against about 2.1 for its permutations on AVX2. In a profile of the state alone, joining a cell's leaves took half as long as Keccak.

**Bytes a wallet** still vary with the size, and the pattern repeats with each factor of 16. The worst size is now worse than it was. This is one run each, with `MIMALLOC_PURGE_DELAY=0`:

| Millions of wallets | 0.75 | 1.06 | 1.15 | 1.25 | 1.69 | 2.63 | 4.19 | 6.25 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Copy-on-write | 149 | 142 | 137 | 137 | 135 | 133 | 144 | 133 |
| In place | 138 | 128 | 145 | 158 | 153 | 136 | 120 | 115 |

| Smaller steps, on a busy machine | Result |
| --- | --- |
| Guessing a key's place in each undo list from its bits, and fetching those together | A batched read eight blocks back fell from 1.9 to 0.8 µs. |
| Writing leaves and branches with copies of fixed sizes | No gain that we could measure. It was kept, on the prototype's evidence. |

**Not built.** Deltas are still written on one thread. That took 0.5 µs a write with either trie, which would carry about 800,000 transactions a second. Spacing snapshots five minutes apart would save about 60 MB/s at 300,000 a second, by estimate, but needs a larger disk and slows a start.

## How it is checked

Release 0.5.0's trie is the tests' oracle, in `crates/reference-state`. Seeded histories with rewinds, drafts, deletions and chosen keys must give its roots, its proofs and the very bytes of its deltas, and each must read the other's images.
Unit tests shrink pages and shards, so that keys which share up to 63 nibbles reach every case, and compare with alloy-trie. One has rival writers and readers on five threads.
We planted five faults. Four failed a test at once. The fifth, in empty spans, passed the test that was meant for it, and now has one that fails.

A reference participant at first ran this trie too, and so could not have noticed a wrong root. It [now runs the old one](waves.md#the-reference-runs-none-of-it).
