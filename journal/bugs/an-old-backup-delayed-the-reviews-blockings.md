# A backup of release 0.4.0 delayed the review's blockings

- **Topic:** Restores and recoveries

**Found by** a model that tested upgrades and restores from outside.

**How it showed.** The backup was taken while 4,000 blockings waited for their blocks. After the restore, the operator activated version 5 and blocked a wallet, which still paid in the second new block. With one waiting blocking, the list of blocked wallets named the wrong first block.

**Cause.** Version 5 gathers all waiting changes into the first new block, but did so only at the restore. That ran under the backup's version 4, and the manual activates afterwards.

**Fix.** An activation during a review gathers them too, unless a block has opened already.

**Test.** `a_review_that_activates_version_5_puts_every_waiting_blocking_in_the_first_new_block`.

**What is left.** The record of acts dates a restore of such a backup at the backup's time, since version 4 has written that row. **The cost** is one more rule of version 5.
