# A rebuilt first block of version 5 was reported as version 4

- **Topic:** Rules of the chain

**Found by** a model that read the change that keeps a lost block's order.

**How it showed.** By reading: `versionInForce` said 4 while the first block of version 5 was being rebuilt.

**The cause.** The ledger took the hold list's first entry for the one that opens the block, but a kept order can come before that.

**The fix.** It skips kept orders.

**The tests.** `the_version_in_force_is_the_new_one_when_its_first_block_is_rebuilt`.

**The cost.** None.
