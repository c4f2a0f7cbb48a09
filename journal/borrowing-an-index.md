# A new node borrows an index

- **Topic:** Wallets and the public ports
- **Summary:** Manifests commit to their hashes, so a new rpc node can check a peer's index.

**The problem.** A new rpc node answered -32002 for every unknown hash until it had checked every block, which is 17 days for a year at the reference load. [An earlier entry](bugs/three-limits-of-a-wallets-answers.md) argued that no new rule could help.
A model that read the open bugs saw that this was too strong. No builder needs an index of all history: each block need only commit to its own hashes.

## Options

| Option | Verdict |
| --- | --- |
| Use the manifest's `log`, which already covers every hash | It takes 61 bytes a record, which nobody stores apart from the log itself. |
| Fetch each block's 8-byte prefixes, and build a filter | A peer would have to read and hash every old block. A year's filter would take about 90 GB of the new node's disk. |
| An additive hash of the set, which needs no order | A safe one costs every follower hundreds of nanoseconds a transaction. |
| Put the digest in the header's `mixHash` | Other implementations would give it to contracts as `PREVRANDAO`. |
| **Commit to each block's sorted prefixes, and check a peer's archived index against that** | **Kept.** The node stores nothing, and reads 16 bytes a key once. |

A part of the index is sorted by key, so each block's keys come in their order, and one pass feeds a small hasher for each block. The digest runs on from block to block, so a part needs only two of Harrowgate's commits.
The index also has keys for blocks and legs, which the chain should not have to know. So a transaction's entry now has a mark, in a bit that no index of an outcome reaches.

## What a peer could try

- **Leave out a key.** The digest differs.
- **Have every key, under upper pages that lead a search past one.** The node builds those pages again from the leaves, and compares the root.
- **Give false places.** Nothing commits to them, so a borrowed part only rules a hash out. A hash that it has stays -32002 until the node has the block.

The first draft had a race, found on rereading it. It searched the node's own blocks, and only then looked whether the borrowed parts covered the rest. A block that was stored in between would be in neither. It now looks first.

## What is left

It needs an archive. Blocks before version 4 have no digest, and receipts of old transactions still wait for their blocks. The check has been run only on short chains, so its speed on a long one is not known.
