# With no archive, a new node could not say that a hash is unknown

- **Topic:** The archive and history

**Found by** a model that read changed tests, and saw that the test of borrowed indexes had gained an archive.

**How it showed.** In a cluster with no archive, a new rpc node answered -32002 for every unknown hash until it had checked every block, which can take days.

**Cause.** A node could read a peer's index only in the archive.

**Fix.** With none, it copies the keys from the peer through a new call, and checks them against Harrowgate's digests as before. Reading them at the peer would not do, since the peer merges its parts away.
A copy has a folder of its own, whatever name the peer gives it. Its size is bounded by its blocks' records, since it can be checked only once it is whole.

**Tests.** `with_no_archive_a_new_node_says_that_a_hash_is_unknown` and `a_copied_index_that_leaves_out_payments_causes_no_false_null`.

**Cost.** About 16 bytes of disk for each old transaction, until the node has every block. A peer of release 0.4.0 lends nothing without an archive.
