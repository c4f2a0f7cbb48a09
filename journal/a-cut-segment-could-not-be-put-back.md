# A segment that was cut short at a restore cannot be put back

This bug is still open, and no fix has been tried.

**Found by** a model that tested the archive from outside.

**How it showed.** An old segment was cut to half its length, and the chain was restored with `--accept-loss`. When the good copy was put back, `status` still called it damaged, and `audit` exited with 2.

**Cause.** A restore stores each segment's size from the archive's listing, and every later read refuses another size. The hash alone would identify it.

**Test.** `a_segment_that_was_cut_short_at_a_restore_can_be_put_back` is expected to fail.
Its first version cut a segment of the ledger, and did not show the bug.
