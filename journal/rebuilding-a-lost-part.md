# An rpc node makes a lost part of its index again

- **Topic:** Operating
- **Summary:** An rpc node makes the same bytes again, and leaves its catalog alone.

**Found by** a model that played outages on real processes.

**How it showed.** An rpc node got a new disk, and took its catalog back from the archive. The archive then went back to an older copy. 120 blocks later, 47 of 265 receipts failed at that node, and `status` exited with 0.

**Cause.** A node puts back what its own disk has, and this one had none of those parts. Its peer had merged its own copies away. The scrub would have found the loss in its next pass, a day later, and could only report it.

| Option, all argued | Verdict |
| --- | --- |
| A wiped node downloads its window | It covers this story only. Parts that were merged in the archive are on no disk either. |
| Peers keep the parts that they have merged | It needs a peer, and one with the same window. |
| Drop the part from the catalog, and fill the gap as a new node does | A search checks for a gap before it starts, so a gap that opens meanwhile could give a false `null`. One bad object would also hide every block of its part. |
| **Make the same bytes again, and leave the catalog alone** | Blocks determine their part, and every read is checked against the catalog's hashes. So a mistake here cannot change an answer. |

The node merges the part again from its children if the archive has them. Otherwise it takes the blocks from its peers, checked against Harrowgate's commits, or derives them from the log. It archives those blocks too.
To find the loss soon, the scrub looks for the last object of each part that is not on its disk, at about one request a second.

**Left.** A block that is lost while its part is whole is still only reported, and by the slow pass. It costs just that block, and a second store mends it.

**Tests.** `a_wiped_node_puts_back_the_index_and_blocks_that_its_archive_has_lost_since`, with a peer and with none, and `a_part_that_only_the_archive_had_is_missed_between_passes_and_is_made_again_byte_for_byte`.

## Blocks whose part was still on the disk

The test of this repair failed now and then on a busy machine. Forty copies at once gave no result in 200 s, so the cause was sought in the code. A part leaves the disk with the last of its blocks, and the earlier ones leave before it.
If the archive is emptied then, those blocks are lost while their part is not, and nothing made them again. The test would meet that whenever the wiped node's catalog was a little old. That this caused those failures is inferred.
A part now counts as lost in that case too. `lost_blocks_are_put_back_though_the_disk_still_has_their_part_of_the_index` sets it up every time.
