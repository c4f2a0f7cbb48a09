# A segment that was cut short at a restore could not be put back

- **Topic:** Restores and recoveries

**Found by** a model that tested the archive from outside.

**How it showed.** An old segment was cut to half its length, and the chain was restored with `--accept-loss`. When the good copy was put back, `status` still called it damaged, and `audit` exited with 2.

**Cause.** A restore stored each segment's size from the archive's listing, and every later read refused another size.

**Fix.** The [manifest](../manifests.md) has the true size. An archive of an earlier release has only the listed one, so a segment of the log is now checked by its hash alone, which covers every byte.

**Test.** `a_segment_that_was_cut_short_at_a_restore_can_be_put_back`.
Its first version cut a segment of the ledger, and did not show the bug.
