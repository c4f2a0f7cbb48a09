# A first token that only reads removed read-only tokens

- **Topic:** The archive and history

**Found by** a model that tried every write with one officer's files.

**How it showed.** With a bank's token from `cluster.json`, the operator ended the token of that bank's auditor, in the bank's name.

**The cause.** A removal skips the checks for frozen and retired banks, so that a leak is easy to end. The check for a first token had been added among those.

**The fix.** A removal gets `first_token`, as every other write does.

**The test.** `a_first_token_that_only_reads_removes_no_read_only_token`.

**The cost.** A bank that still has its first token needs both officers to end a read-only one. Their new token for it does that.
