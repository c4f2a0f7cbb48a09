# A new rpc node fetches the blocks that it is asked for

- **Topic:** Operating
- **Summary:** A new rpc node fetches the old block that a client asks for, ahead of the rest of its gap.

## The problem

A new rpc node trusts no other, so it checks every old block, in order. A model that stressed release 0.5.0 measured 22,000 transactions a second for that. On a chain that does 30,000, it takes 1.4 days for each day of history, and never ends.
Until then every old receipt was -32002, although to check one block needs only Harrowgate's header for it.

## The options

| Option | Verdict |
| --- | --- |
| Copy a trusted node's catalog | It stays, and answers everything at once. But it is a manual step, and extends trust. |
| Fetch the block inside the read | The first try would succeed. But reads run on threads that are rationed for the archive, and this waits for a peer and for Harrowgate's feed. |
| **Note what a failed read lacked, and fetch that in the background** | Built. Clients already repeat a call after -32002. A peer gives the block's number, and a false one costs only a fetch. |

Such a block's keys stay in memory until the seven around it have come, so the node stops at 4,096 blocks or 16 million keys. Anybody can use that room up, and the node then behaves as it did before. We have not timed this on a long chain.

## What is left

A `null` still needs the borrowed index, whose check reads 16 bytes for each transaction of the chain's life. A proof of absence in a few reads needs a root that the node can trust without reading all that lies under it.
Verifiers could confirm the root of each part of 8 blocks, but a search would then read one part for every 8 blocks. To vouch for the merged parts they would have to do the merges, of terabytes.

The scrub read a fixed 4 MB a second, while that chain's history grows by 5.2. Its pauses now add up to at most a third of `check_within`.
