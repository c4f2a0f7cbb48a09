# After a restore, followers replayed from block 0 although the archive had a state

- **Topic:** Restores and recoveries

**Found by** a model that tested restores from outside. [The long run](../figures-of-releases-0-2-and-0-3.md#scale) had shown the same, with no known cause, and was not run again.

**How it showed.** The archive had the state of block 118 and the head was 139, but all four followers started from block 0.

**Cause.** A restored log counts every sealed segment as dropped, so it can start past the committed head. A follower wanted only a snapshot that ends after the log's start. No committed block did, so it asked nobody.

**Fix.** A follower that is before the log's window always asks, for a snapshot that ends at the committed head at the latest.

**Test.** `the_archived_state_is_taken_when_a_restored_log_starts_past_the_committed_head`.

**Cost.** None.
