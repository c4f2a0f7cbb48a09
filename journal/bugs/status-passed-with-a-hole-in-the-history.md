# `status` named a lost block of the history, and exited with 0

- **Topic:** The archive and history

**Found by** a model that tried to break [the fix for an archive that goes back](a-catalog-named-what-the-archive-had-lost.md).

**How it showed.** An object of an rpc node's history was gone from the archive and from its disk. `status` printed its name and passed, though reads of it failed, and would after a restore too.

**Cause.** The node reported damage in the same field as a passing failure to upload, which does not change the exit code.

**Fix.** It has a field of its own, and `status` fails until the object is put back.

**Test.** `status_fails_while_it_names_a_lost_block_of_an_rpc_nodes_history`, which failed before.

**Cost.** None at run time.
