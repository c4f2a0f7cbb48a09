# Tombstones

- **Topic:** The chain's rules
- **Summary:** A refusal leaves a tombstone until its nonce is spent, so that no copy can run.

**Problem.** A wallet that is told `refused` pays again by another transaction, so the refused one must never run. In version 1 only the log's [index of hashes](log-hash-index.md)
ensured that. The index grew for ever, made the log parse every record, and could not outlive pruning. So the rule had to move into execution.

A model searched every interleaving of one wallet, delayed copies and refusals.

| Option | Result |
| --- | --- |
| Forget a hash after a while, so that a late copy is a new attempt | Two outcomes: it is refused, forgotten, sent again and included. |
| Tombstones alone | A copy of an included transaction is refused as `nonce_used`, and the wallet pays twice. |
| A refusal spends the nonce | Argued: the state then changes with no transaction, so blocks are not valid Ethereum. |
| **A tombstone until the nonce is spent, and readers report a hash's first outcome** | Held in all 3,927,641 states. |

## The bound

A refusal is free and its tombstone may last for ever, so one wallet could fill every node's memory. The model did not cover this.

| Option | Problem |
| --- | --- |
| Expire or evict | Pays twice. |
| Past a cap, refuse everything from the sender | It can never spend the nonce that would free it. |
| Only a price floor for each sender | Constant size, but signing again at the same price would always be refused, and stock clients do that. |
| **Tombstones up to a cap, and the cheapest fold into a floor** | Chosen. The floor refuses more than it must, never less, and a higher price always gets through. |

The cap is `senderOpen`, 65,536. We first thought of 1,024. But one bad leg at the head of a payroll of 20,000 refuses all of it, and that honest bank would meet the floor. At
`senderOpen`, one refusal of everything that a sender can have open never does. The price is 4 MB of checkpoint for each wallet that tries. Nothing yet bounds the number of such wallets, but admission wants each to be funded.

Two details came from asking what a stranger can send.

- A refusal under the floor does not block the sender or refuse its queue, as other refusals at the next nonce do. It may be an old copy, which anybody can replay.
- Bytes that are not signed for this chain get no tombstone, or a broken rpc node could raise a wallet's floor with its transactions from other chains. An underpriced
  transaction does get one, although validation would refuse it again: an amendment could lower the price.

## The cost

Every block copies the cross-block state and commits to it, and there is now a block every interval.

| Digest | Problem |
| --- | --- |
| Hash them all, as the queue is | 61 MB for each block at a million tombstones. |
| XOR of their hashes | Gaussian elimination finds two sets with one digest, so a peer could serve a checkpoint that lacks a tombstone. |
| A Merkle trie | It would bring the trie into the rules, for proofs that nobody needs. |
| **LtHash16 over BLAKE3** | Chosen: 2 KiB of state, and one extended hash for each edit. |

They live in persistent maps, so a copy shares everything. `cargo bench -p kestrel-chain --bench tombstones`, one run on a 32-core VM with a load average of 128:

| Tombstones | An empty block, best of 20 | Queueing and refusing one transaction | Checkpoint |
| --- | --- | --- | --- |
| 0 | 0.03 ms | 8 µs | 1 KB |
| 100,000 | 0.06 ms | 12 µs | 6 MB |
| 400,000 | 0.41 ms | 21 µs | 24 MB |
| 1,000,000 | 0.43 ms | 21 µs | 61 MB |

The empty block's time varied from 0.3 to 0.8 ms past 400,000, with no trend. We expected the lattice hash to dominate a refusal, and BLAKE3 was under 2% of the profile. Walking the
maps was about 30%. A refusal thus costs several times what a payment does, which metering will have to count. A checkpoint still writes every tombstone.

## Higher nonces, until the next cut

Version 1 refused a sender's higher nonces for 30 s after a refusal. That outlasted finality, so a wallet that signed afresh and sent nonces 1, 0 and 2 lost two of them.
The block exists only to fail fast what was already on its way. It now ends at the next cut, which always comes before the refusal is final. A transaction that arrives just after that cut waits in the queue, and its status names the missing nonce.
