# Undone refusals were lost with the rpc nodes' disks

- **Topic:** Restores and recoveries
- **Overturned by:** Its search: [recording-refusals-at-the-seal](../recording-refusals-at-the-seal.md)

**Found by** a model that tried to break [the fix for refused transactions](refused-transactions-ran-after-a-restore.md) from outside.

**How it showed.** A refused payment ran after a restore or a forced recovery, if its block had left the rpc nodes' window, or their disks were lost or emptied before they had reported. An emptied node said that its report was whole.

**Cause.** The search read only the node's disk. We had ruled out the archive because deriving the lost blocks from the log would take too long, and overlooked that their results are archived too, under a catalog that the node itself has sealed.

**Fix.** The search goes on in the archive where the disk's blocks end. A node used to replace its catalog within a second of learning that some of it was undone. It now leaves it until a new block commits, which is after the review, so even a second loss of the disk changes nothing. A copy of the catalog on the disk was considered first, but would have needed a rule for its removal.

**Test.** `refused_bytes_stay_refused_after_a_restore_with_every_rpc_nodes_disk_lost`, which was expected to fail. It now waits until the block is archived, and then loses every disk twice.

**What is left.** Blocks are archived in runs of eight, so the last few are lost with the disks. A node with a new key does not trust its old catalog. `reopen` warns of neither, unless the archive shows some undone block that the disk lacks. `refused_bytes_stay_refused_if_no_rpc_node_has_kept_or_archived_their_block` is expected to fail.

**Cost.** `reopen` waits for about three reads of the archive, one after another, for each undone block that is not on a node's disk. That was not measured on a long history.
