# One status unpacked 128 outcomes of any size

- **Topic:** The archive and history

**Found by** a model that read the project's own record. We then showed it on real processes.

**How it showed.** Calls that each logged 1.5 MB were sent at once, and the budget for heavy work let up to 13 into a block of 400 ms. Once that block had left memory, six clients that asked for one status there made the rpc node grow by 118 MiB. Longer blocks hold more such calls.

**Cause.** A stored block's outcomes were compressed 128 at a time, whatever their size, and a read unpacks a whole chunk.

**Fix.** From protocol version 7 a chunk also ends once it has 1 MiB. A block with such a chunk gives each chunk's first index in a field that was always zero. Any other block has the same bytes as before, so nodes of two releases still share the archive's objects.
A decoder that streams would also have covered old blocks, but would still have read and checked the whole chunk for each outcome.
The same six clients then made the node grow by 12 MiB.

**Test.** `one_of_many_large_outcomes_is_read_without_the_others`, and `a_block_with_no_long_chunk_has_the_same_bytes_in_every_version`.

**Cost.** Blocks of earlier versions keep their long chunks.
