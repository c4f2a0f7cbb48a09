# A refusal of release 0.5.0 ran after a restore, once its block had left the window

- **Topic:** Restores and recoveries

**Found by** a model that tested upgrades, in four restores of four with a window of 30 s.

**How it showed.** A backup of 0.5.0 was restored. `reopen` named a gap that nothing could close, although the archive was whole, and after the operator's consent a refused withdrawal was sent again and ran.

**Cause.** That release made no records of refusals. An rpc node's stored blocks stand in for them, but it read only those on its disk.

**Fix.** It goes on through the archived blocks that its catalog lists, the newest first.

**What is left.** That takes an rpc node whose catalog survives, and it stops after a minute, since the review waits. The rest is still a named gap.

**Test.** `a_block_that_has_left_the_window_stands_in_for_its_entry`.
