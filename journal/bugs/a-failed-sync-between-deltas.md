# One failed sync cost every later checkpoint

- **Topic:** Links and followers

**Found by** a model that read the code.

**How it showed.** Only in the test. A follower would restart from an old block, and replay more of the log.

**Cause.** If the folder's sync failed, the new delta stayed in the folder, but the next delta was written against the one before it. A start applied the stray delta,
and discarded all later ones, which did not follow it.

**Fix.** After such a failure the next checkpoint is a whole snapshot. Removing the stray file would not do, since that can fail on the same disk.

**Test.** `whichever_sync_of_a_delta_fails_a_restart_gives_the_blocks_saved_after_it`, in `crates/follower`.

**Cost.** One snapshot for each such failure.
