# A stock watcher after a restore

- **Topic:** Wallets and the public ports
- **Summary:** A stock viem watcher at `/wallet` skips events after a restore, and each answer that a node could give it costs more than it mends, so the bug stays open.

At `/wallet`, viem keeps its own cursor. It asks for `eth_blockNumber`, and for logs only while that is above the cursor. After a restore the head is below it, so the watcher skips every event until the chain has passed its old head. It heard 0 of 5, in 2 of 2 runs.

We read `watchEvent` of viem 2.58.14, and built none of these.

| Option | Why not |
| --- | --- |
| Refuse its next `eth_getLogs` | That call is the same as one from a watcher that began after the restore. |
| Give it a filter, which a restore ends with errors | A filter skips what a lost reply held, which is a far commoner fault. That is why `/wallet` has none. |
| End each filter after a reply with logs, so that viem names its cursor again | It would call `onError` after every event, and a watcher with no `fromBlock` would still skip its first lost reply. |
| Fail `eth_blockNumber` at `/wallet` until the old head is passed | The watcher would hear errors, and still skip. ethers' sends and every new watcher would fail for as long as the lost period had lasted. |
| Give the old head as the number | The watcher would still skip, and other clients would ask for blocks that do not exist. |
| Add empty blocks up to the old head before reopening | This is the one that would mend it. But it changes the protocol, each block needs a proof, and with no record of the lost blocks the old head is known only from the time. |

The client package's transport, and a watcher at the node's own URL, report an error at every poll after a restore.
