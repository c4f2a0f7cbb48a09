# An rpc node's history as files

- **Topic:** Wallets and the public ports
- **Summary:** An rpc node keeps a window of block files, and reads the rest from the archive against hashes that it computed itself.

**Problem.** An rpc node kept every outcome in its tables, with a row for each hash. That was 350 bytes a transaction on every node, for good: 16 TB a year at the reference load.
A node that lost its disk fetched all of it again, and could not say `null` or `nonce_too_low` until it had. The log had a window and an archive by then, but its trick did not carry over.
The log's replicas are trusted, and their group records each segment's hash. An rpc node may be broken into, and must not be able to mislead another.

## Who vouches for an index

A receipt can be checked against a committed header. "This hash is in no block" cannot, and it is the answer that makes a wallet pay again. So whoever builds the index must be trusted by whoever reads it.
These were argued, with the measured costs of their parts:

| Option | Verdict |
| --- | --- |
| The manifest commits to the index | Verifiers would have to merge it too. A root for each block does not help, since a proof of absence would need all 16 million. |
| The log's replicas index their own records by hash | About 1 µs a record, and it proves that a hash was never accepted. But a position is not an outcome: a copy may be skipped, void, or queued into a later block. A contract's legs are not in the log at all. And each receipt would still be checked against a whole block's root, which takes seconds at the highest rates. |
| The log's leader checks the results and signs the index | Sound, and a new node would need nothing else. It costs two roots and a signature for each transaction, about 8 µs, on the machine whose budget for a record is 2.5. It cannot check blocks of version 1 without executing them. |
| A node believes an index that two others agree on | Two broken nodes defeat it, and the default deployment has only two. |
| **Each node computes the same objects, and trusts only its own hashes** | Chosen. It needs no new role and no change of protocol. The objects are a function of the committed blocks, so there is still only one copy. |

That leaves the node that has no hashes. A lost disk is the common case, and keys lie outside the data folder, so a node keeps its catalog in the archive under a keyed hash that only it can make. An old catalog is
harmless, since it is true of fewer blocks. One from before a restore is not, so its last block is checked against Harrowgate, and a part that fails is replaced by those that it was merged from.

**The price is paid by a node that is really new.** It serves at once, but cannot tell about old hashes until it has checked every block, which for a year would take 17 days at the measured rate. It fetches one block at a time, and its peer reads the archive 128 outcomes at a time, so that could be several times quicker. The operator can skip that by copying a trusted
node's catalog. The third option above is the way to remove this, and would be an addition: the leader would run the same check, and nodes would also take a catalog that it had signed.

Determinism is only a saving. A block's object is named by its hash, and a part by the hashes of its inputs, so a node with another compressor stores a second copy and overwrites nothing.
The state diff and the node's own times are outside the archived object. A peer could not check either, so a node that fetched a block would have made different bytes from one that executed it.

## The shape of the files

| Question | Choice | What was against the others |
| --- | --- | --- |
| Segments of many blocks, or a file for each | A file for each | A segment's bounds must be the same on every node, so they would be block numbers, and 16 blocks are 8 MB at one rate and 2 GB at another. A whole file needs no rule for a torn end, and blocks can come in any order. It costs 16 million objects a year. |
| Filters, or a sorted tree | A Merkle B-tree, with pages of 16 KiB | A filter for a year is 60 GB, and a proof of absence needs the sorted pages anyway. |
| How much of a hash | 8 bytes, and the reader checks the outcome | A year has one false candidate in 400 million searches. A pair of colliding hashes can be made for 2³² tries, so a search goes on to the next candidate. Leg IDs are hashed first, since a claim can name any. |
| How many parts to merge | 8 | With 4 the archive would hold 11 copies of each key, and with 16 a search would read up to 80 parts. With 8 it is 7 copies and 49 parts. |
| Delete merged parts | No | Nodes merge at different moments, a restore needs the smaller parts, and keys that cannot delete are safer. It is two fifths of the archive. |

For later: a sender's transactions are one more key in the same tree, and entries under one key are already in order. Past state can come from the diffs in the window's files.

## Keeping the archive away from payments

A search used to be 5 to 9 µs, so the node made one wherever it was unsure. Now it can take seconds, and there were four such places on the way of a fresh transaction.

| Where | Now |
| --- | --- |
| The first question about a record from another node, in case it is a forged copy of an old one | Its signature is checked instead. |
| `busy`, which promises that the log does not have the hash | The sender is recovered, and its nonce shows that the transaction is new. Shedding thus costs a signature, where it cost a search. |
| A send that looks wrong, such as one with too few funds | The history is searched only if the head's state allows that it has ended. |
| The `outcomes` subscription, for each `nonce_used` | It uses what the node found when the record was refused. Otherwise one stale resend during an outage would have ended every subscription. |

Finding those by reading was not enough, since the next change could add a fifth. So each thread has a *reach*, which is memory by default. A read that needs more fails at once, and is run again on a thread that may wait.
The alternative was to make every reader asynchronous, which would have spread through most of the crate, and still not have kept a slow read out of a batch of checks.

Two traps were found on the way. A node counts its disk as stuck when any sync has taken 5 s, and a folder archive syncs, so a hung mount would have failed `/ready`. And a ranged read past the end of a truncated object
looks like an outage, which would have stopped all reads for one bad object.

## What only a cluster showed

| Seen | Cause | Change |
| --- | --- | --- |
| Each of seven nodes uploaded every object | "Upload it if it is missing" assumed that somebody would be first. All finalize a block at the same moment. | Nodes take turns by block number, and step in after 4 s each. The wait is in chain time, so it needs no state. |
| Resends of recent transactions went to the archive, and fed an overload | A merge with one old input went to the archive, and took the keys of the newest blocks with it. A send at a nonce that had just been spent also searched everything. | Such a merge waits until all its inputs are old. The oldest state in memory bounds how far back a send can have ended. |
| The generator reported a broken promise after ten minutes | Its last check asks about 4,000 old hashes at once. That took over its 1 s, so it asked again, for ever. | It asks about 256 at a time. A node serves more reads of the archive at once. |
| Reads were slow on a busy machine | Each new thread lowered its priority by 5 from that of the thread which started it. | The aim is fixed once. |

Two runs of 15 million transactions, at 25,000 a second with a 30 s window on SeaweedFS, kept each node's history between 194 and 212 MiB from the first minute to the ninth. Its memory rose from 2.0 to 2.7 GiB in one, and from 2.2 to 2.9 in the other,
most of it in the first three minutes, and the builder's rose by 12 and 28%. Nothing in the history grows, and nodes then kept freed memory for ten minutes, but **flat memory is not shown**. The whole cluster and the server
filled those 8 cores, and a receipt from the archive then took 125 and 91 ms at p99, against 22 and 15 once the load had ended.
