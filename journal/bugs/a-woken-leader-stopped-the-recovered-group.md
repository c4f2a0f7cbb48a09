# A woken leader stopped the recovered group

- **Topic:** Restores and recoveries

**Found by** a model that tested the core from outside, first under load and then with signals alone.

**How it showed.** The leader was frozen, and the operator went on with a lagging replica and an empty one. When the old leader woke, both survivors stopped with `history_lost`, and it had no alarm itself.

**Cause.** Any leader's commit counted as evidence, since Raft never undoes one. A forced recovery does. The recovered log was still shorter than the old leader's, so the two contradicted each other.

**Fix.** A replica takes no evidence from a leader whose term is from before a recovery in which it has voted. That holds for appends and for a copy that such a leader has ordered. The old leader still stops when it hears the new one.

**Cost.** None.

**Test.** `after_a_recovery_only_the_leader_that_slept_through_it_is_contradicted`. The case of the copy was found by reading, and has no test of its own.
