# A restore reordered the blocks that were in flight

- **Topic:** Restores and recoveries

**Found by** a model that tested restores from outside.

**How it showed.** A sealed block and its order were both in the archive, and the restore lost nothing. Yet a wallet that had been told `success` was refused, and a later one was paid.

**The cause.** [The fix for forced recoveries](a-forced-recovery-reordered-blocks.md) made an exception for restores, so that followers would show no block during a review. That threw the order away.

**The fix** removes the exception. Nothing of those blocks can commit, since their holds end at once.

**The test** is `a_restore_keeps_the_order_of_the_blocks_that_were_in_flight`.

**The cost.** After a restore, no block opens until one verifier has executed the blocks that were in flight.
