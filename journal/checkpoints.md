# Checkpoints and snapshots

- **Topic:** The log and its followers
- **Summary:** Followers restart from their own checkpoints, and join from a peer's snapshot.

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

## Restarting under load

At 45,000 tx/s a restart took 19 to 28 s. **The 10 s target is still not shown.** The time has three parts, none of which grows with history:

| Part | Size at 45,000 tx/s | Cost |
| --- | --- | --- |
| Load the state | 8,000,000 leaves, and deltas up to a quarter of that | 2.9 s at best, and 10 s at worst on a saturated host |
| Replay what was committed since the checkpoint | About 200,000 transactions | About 1.5 s (argued from the next row) |
| Derive the blocks in flight | 17 s of traffic, about 800,000 transactions | 6.0 to 6.2 s in `cargo bench -p kestrel-chain --bench replay -- 4000000 90000` |

So the largest part is the proof time itself: a follower must have executed every block that is still being proved.

| Option | Outcome |
| --- | --- |
| **Apply all the deltas as one change** | Kept. Twelve deltas of 200,000 leaves took 3.0 and 4.1 s of CPU, against 9.7 and 9.0 s one by one, and a fifth to a quarter of the wall time. Only the last root is checked. |
| **Prefer replay to a snapshot for longer** | Kept. 300,000 records is under 7 s of this traffic, so a restarted node could load its checkpoint and then fetch 384 MB, which takes 6 s, to save 2 s (argued). The limit now grows with the state. |
| **A new rpc node takes a snapshot as early as the others** | Kept. It had replayed up to 2,000,000 records with its door shut: 20 s for 790,000 in a fault run. |
| **Cheaper signatures, at normal priority** | Kept; see [that entry](batch-signatures.md). Those of committed blocks were already skipped. |
| Take each block in flight's delta from a peer, only to build its parent's state, and derive all the blocks at once | Built in the benchmark only: 3.2 to 4.9 s against 6.0 to 6.2, with a pool of 8 threads. Every block is still derived, so nothing is trusted. It needs a new call between followers, and makes a verifier execute on a state that a peer chose before it knows that state is valid. It is the next thing to build. |
| Write the blocks in flight to disk | Argued: builders and rpc nodes need their receipts and legs too, so every follower would write every block, all the time. |
| Checkpoint a block in flight, and use it once it commits | Argued: it saves at most half the replay, and adds a start that may have to be abandoned. |

**Measured on real processes,** with 45,000 tx/s offered and each node killed for 1 s, on a 32-core VM at a load of 70 to 140 that carried only half of that rate: a builder was ready in 22 s,
a verifier in 19 s and an rpc node in 17 s. That says more about the host than the change. The parts above add up to about 10 s, and no quiet machine has been tried.
