# Starting with a large state

- **Topic:** Execution and state
- **Summary:** Each range of keys has its own thread and its own peer, and the tries are spliced.

**The problem.** With 100 million wallets, release 0.3.0 took 29 s to read its state on six cores, and would take over 144 s to get it from a peer. The targets on 32 cores are 10 s and 60 s.
[The rooflines](rooflines-of-a-large-state.md) list what stood in the way.

## Reading on all cores

| Option | Verdict |
| --- | --- |
| A new format, with an index or a file for each range of keys | Not needed. Frames were already in key order, and a frame's first key can be read without decoding the rest. So old checkpoints and archives gain too. |
| Store inner hashes, and trust a checksum | Not built. It would save most of the hashing, but a start would no longer check the root, and a standby's files come from another machine. |
| Keep the groups of frames, and prepare the next while one is applied | Not built. Each group still ends with every thread waiting, and is too large for a core's cache. |
| **Build each range of keys by itself, and splice the tries** | **Kept.** A splice makes one path. The snapshot and its deltas are read side by side, so each node is hashed once. Genesis and writing use the same ranges. |

These are from `measure 4000000 140000`, on four cores of a busy machine with AVX-512, once each. They are rough, and four cores hide most of what was serial.

| | Before | After |
| --- | --- | --- |
| Writing a snapshot, to memory before and to nowhere after | 2.27 s | 0.72 s on one thread, and 0.24 s on four |
| Reading it | 1.48 s, and 4.2 s of CPU | 1.14 s, and 4.0 s of CPU |
| Reading it with 12 deltas of 140,000 leaves | Not measured | 1.31 s |

The profile of a read is flat: Keccak is 25% with AVX-512, decoding 12%, and no other function 8%. A decoder written by hand would save under a tenth, so postcard stays.

Two things were nearly missed. A role's pool has only 8 or 16 threads, since idle ones spin, so a start now has a pool of its own. And a contract whose slots just fill a frame is repeated with no slots at the start of the next,
so that frame must count as starting after all of the contract's slots, and not before them.

## From several peers

| Option | Verdict |
| --- | --- |
| Only raise the cap of 64 MB/s | Done, to 400 MB/s. Alone, it leaves one peer to carry 9.6 GB, and its loss costs all of it. |
| Each of N peers streams every Nth range | Not built. The slowest peer sets the pace, and any loss starts it again. |
| A Merkle proof with each range | Not built. It would name a liar at once, but needs proofs of ranges across two levels of tries. |
| **The reader asks whichever peer is free for the next range** | **Kept.** A false range shows only at the root, and costs one attempt. The reader then takes whole snapshots, as before, and can name a liar. |

A node with an empty disk also built genesis first, and kept it while the snapshot came. That would have cost 28 s and a second state. An rpc node then built genesis once more, only to store block 0's header, which it now takes from a peer.

## Other limits that a state of this size broke

- A snapshot was due in the archive every minute at 30,000 a second. The rest after one now grows with its size.
- A folder's upload was synced once, at its end. It is now synced part by part. A reader fetches four parts at once, and not one.
- Deltas could grow as large as the snapshot, so a follower needed about 37 GB of disk. It now needs about 24.
- A standby that cannot start in time verifies all the time, but only if its machine had idle cores for one and a half verifiers. An 8-core machine never has, once its twin uses six. A nearly idle machine now counts as having room.

All four were found by reading. A snapshot of 9.6 GB has since been archived to a folder, but none has been read back by a follower, or restored.

## With 100 million wallets

`scripts/time-starts workloads/faults/large-starts.toml --builders 1 --ledgers 3 --logs 3` ran once, on 32 cores of an AMD EPYC with AVX2 and no AVX-512. All 31 nodes and the generator shared it, at 30,000 transactions a second.
The worst window was 0.56 s over the floor, and nobody was turned away.

| Start | The state is built after | Ready after |
| --- | --- | --- |
| Five followers at once, from genesis | 34 to 47 s | The same |
| An rpc node with an empty disk, from three peers | 25.1 s | 39.1 s |
| A verifier, from genesis and its deltas | 27.8 s | 35.5 s |
| An rpc node, from its snapshot and deltas | 24.8 s | 31.7 s |

The thread that read the files also spliced each span, cleared each buffer and took work while it waited, at an estimated 6 s in all. It now only reads. `large-starts-idle.toml` then ran once, at 100 transactions a second.
Both the load and the code differ from the first run, so what that change gains by itself is not known.

| Start | The state is built after | Ready after |
| --- | --- | --- |
| An rpc node with an empty disk, from two peers, whose caps allow 12 s | 14.0 s | 16.5 s |
| An rpc node, from the snapshot that it had just written | 7.7 s | 7.8 s |
| With 4 million wallets, at 25,000 a second: a builder, a verifier and an rpc node, each killed by itself | 1.0 to 1.1 s | 3.2, 1.6 and 2.7 s |

A rolling restart had taken 13 to 26 s a node at that last load. It restarts several nodes at once, and was not run again here.

**The roofline was too hopeful.** The restart kept about 23 cores busy, which makes 180 s of CPU, where the roofline allowed 68. Keccak was 34% of it, clearing pages 6% and decoding 9%, and no other function reached 5%.
So hashing is near its estimate, and the rest takes about 550 ns a leaf, not 100. The next gain would come from building buckets straight from a frame's bytes, without the general update.
Under load a start read 390 MB/s in all, so the standby's estimate of 150 MB/s stays. It errs toward verifying, which costs only CPU.

## Does each role fit 8 cores and 32 GiB?

At 30,000 a second it does. In the first run the builder took 1.6 cores and 15.3 GiB, a ledger replica 0.9 cores and 0.7 GiB, and a log replica 0.5 cores and 0.4 GiB.
A verifier took 3.0 cores and 17.0 GiB, and an rpc node with half of the clients 4.5 cores and 19.5 GiB. Those two count their restarts, and serving a snapshot.

At 150,000 it is not shown. Execution alone ran at 167,000 to 321,000 a second on 8 cores, at about 30 µs a transaction, in 23.3 GiB. But a real builder took 54 µs at 30,000, which would be all 8 cores at 150,000, and a verifier and an rpc node do more.
