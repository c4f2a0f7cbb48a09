# A `null` read the archive

- **Topic:** Wallets and the public ports
- **Summary:** A filter on the node's disk spares nearly every `null` the archive.

**The problem.** On 34 machines with a window of 60 s, an overload shed some millions of sends, and the generators then asked for each one's status. Minutes later they were still asking, so the run gave no report. A second run, which shed only 60,000 for each generator, ended the same way.

To say that a hash was never accepted, a node must search every part of its index. A leaf of 16 KiB is cached, but a random hash seldom meets the same leaf twice. So each `null` read one leaf of each part that had left the disk. One rpc node made 1,100 such reads a second, and 126,000 in two minutes.
The short window only brought this forward. Any chain that is older than its window has parts in the archive, and every wallet that is shed needs that answer.

**A wrong lead.** The archive's server sent 150 to 240 MB/s, and we took that for the same fault. But that was during the load, when the nodes made under one such read a second.
Their counters give about 95 MB/s of uploads, which that server passes on to its volume servers. Each node also reads an object back before it drops its own copy. That is by design, and the sum was not checked byte for byte.

| Option | Verdict |
| --- | --- |
| Keep the parts on the disk for longer | 17.5 bytes a transaction, and each `null` still reads and hashes 16 KiB for each part. Argued. |
| Remember the hashes that were shed | A shed send is not judged, so that says nothing of an earlier copy. |
| Put a filter in each part, in the archive | It changes objects that nodes of two releases share, and is still a read of the archive. |
| **A Bloom filter for each part, on the node's own disk** | Chosen. It takes 2 bytes a key, and one read of 128 bytes for each part. |

A key's block in the filter rises with the key, so a filter is written in one pass over the sorted leaves, with no memory. Each block has a checksum, whose seed covers the part, the filter's size and the block's place.
So the file needs no sync, and damage can only cost a read of the part. The filter of the ledger's old IDs is built whole in memory and lives in the archive, so it did not fit here.

**What it gained.** In the next run on many machines, 470,000 sends were shed. The generators had every status within a minute of the load's end, and all four passed their checks. Two minutes after the load, one rpc node had made about 9,000 reads of the archive, for every purpose. That is one run, of a build with other changes too.

**What is left.** Filters stop at 8 GiB, which is 4 billion keys, and the smallest parts come first. After a year at 1,500 a second, about 11 of the 21 archived parts would have none. At 300,000 a second the bound is reached in under four hours, though the window of such a chain is far larger than that.

## An old loser of a race

A model that tested new nodes found that one answered -32002 for an old `nonce_used`, though it had fetched that block. A later copy of a paid transaction gets that reason too, so the node wanted every earlier block first.

A borrowed index vouches for how many outcomes have a hash's first 8 bytes, though not for where they are. So the node now answers once it has found that many itself, and has the other blocks fetched until then.
Our first attempt asked each stored block whether a digest covers it. That flag is not stored, so it never answered, and both the new test and the finder's script showed that.
