# The index of wallets waited for good for a lost archive

- **Topic:** Restores and recoveries

**Found by** a model that tested restores.

**How it showed.** After a restore from a backup with no archive, `kestrel_getTransfers` got -32002 for good, even for new blocks.

**Cause.** The index takes blocks only in order, and the log could not give the first ones.

**Fix.** An empty index on a restored chain starts at the node's first block, if the log cannot give its first record within 10 s. That silence proves nothing, so the index is marked as a stopgap, and is made again once the log can.
Meanwhile it refuses any listing that does not say where it starts, since that would look whole.

**Test.** `a_backup_restores_a_working_chain_with_the_archive_and_every_disk_lost`, in place of an expected failure.
