# A lack of file handles was taken for damage

- **Topic:** The archive and history

**Found by** a model that read an rpc node's errors.

**How it showed.** A node with no archive that could open no more files answered a read of a good block with the reason `damaged`, on which an audit exits with 2.

**Cause.** Every I/O error counted as damage. The scrub did the same, and could report a good object as lost, or remove its copy from the disk.

**Fix.** A lack of handles, memory or buffers is no damage. A read then fails with no reason, and the scrub tries again.

**Test.** `a_lack_of_file_handles_or_memory_is_no_damage`. The scrub's part has none.

**Cost.** None. A file that the node is not allowed to read still counts as lost, or the scrub would never get past it.
