# Checkpoints and snapshots

**Problem.** With 4,000,000 wallets a follower must restart in under 10 s, and a new one must serve in under 60 s, without
disturbing finality. Replaying from genesis grows with history, and a whole state is 362 MiB and 3.5 s of one core to write.

| Option | Verdict |
| --- | --- |
| Keep the trie's nodes in a key-value store | Argued, not built: about 300,000 random writes a block, then compaction, for data that can be recomputed. |
| A whole image every so often | From the measured cost: one every 10 s takes a third of a core and 36 MiB/s of disk in each of seven processes. |
| Store each block's execution changes | Argued: execution would have to keep and hand over its changes, and a hot account is written once for each block. |
| Store inner hashes too, to skip hashing at start | Argued: the file would then need its own checksum, and a peer's snapshot would have to be hashed anyway. |
| **An image, and deltas found by comparing two tries** | Shared nodes are skipped by pointer, so any two blocks can be compared, however far apart. An image is the delta from nothing, so disk and network have one format and one reader. |

Genesis serves as the first image, since building it (3.2 s) costs what reading one does (3.4 s).

**Wrong guesses.**
- Deltas were to be allowed half the image's size. Measured, a byte of delta costs four times the CPU of a byte of image to read
  (0.99 s for 6.4 MiB, against 14.8 s for 362 MiB), because it rehashes the top of the trie. So the limit is a quarter.
- Comparing two tries first read all 16 children of both branches. Comparing pointers first, and reading only those that differ,
  took a large block's delta from 0.31 s to 0.17 s.

**Measured** with `kestrel bench`: 4,000,000 wallets, 10,000 tx/s, 3 s proofs, one run on a 32-core VM that other work had at a load of up to 140.
Times are from the node's first log line.

| | State loaded | Ready |
| --- | --- | --- |
| A killed builder, from genesis and three deltas | 2.5 s | 5.1 s |
| A wiped verifier, from a peer's snapshot of 384 MB | 9.4 s | 11.4 s |

No promise was broken. The run is no evidence about latency: the door refused 3,193 sends as `busy`, for a reason that was not traced.

**Not measured.** A restart at 50,000 tx/s with 15 s proofs. A verifier then has about a million signatures to check, which is 35 s of CPU
whatever its checkpoint, and a full chain of deltas adds about 14 s of CPU. Staying under 10 s there needs about eight free cores.
