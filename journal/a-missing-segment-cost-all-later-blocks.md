# One missing old segment costs a restore every later block

This bug is still open, and no fix has been tried.

**Found by** a model that tested the archive from outside.

**How it showed.** The second of ten segments of the log was deleted from the archive, and then every disk was lost. The restore refused, and with `--accept-loss` brought head 179 back as 10. With a flipped byte in that segment it kept every block.

**Cause.** `Tree::grow` links segments by their listed names, so a missing name cuts off all that follows. The neighbours' names give the missing one's, so a fix could bridge the gap where only one history goes on past it.

**Test.** `a_missing_old_segment_costs_a_restore_no_later_block` is expected to fail.
