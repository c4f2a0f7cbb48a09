# `kestrel status` forgot its problems in a stall

- **Topic:** The archive and history

**Found by** a model that ran the tests under stalls, to learn why they failed now and then.

**How it showed.** An rpc node had another archive than the log's leader, so `kestrel status` had to exit with 1. After the log's followers had stalled for 1.5 s it passed for up to 10 s, in 4 of 5 rounds. With no stall it passed in 0 of 5.

**The cause.** A leader dropped all that it had found whenever it was out of touch for one tick, and compared the archives only every 10 s. A new leader likewise reported no problem before its first comparison, or its first look at the epochs.
A node that did not answer counted as sound, and delayed the verdict on all the others by 10 s.

**The fix.** A problem stands until a later check passes.

- A leader keeps its problems for the whole of its term, and only hides them while it is out of touch.
- A new leader compares the archives at once. Its status is pending until then, and until it has looked at the epochs, and `kestrel status` waits for that.
- Each node's answer is noted as it comes. One that is paused keeps its last answer. One that is down stores nothing anywhere, so it is dropped.

**What was rejected.** A follower could go on showing its old problems. But only a leader checks, so a replica that stayed cut off would fail the status for ever.

**The cost.** Just after an election, a node that does not answer keeps `kestrel status` waiting for up to 5 s. Waiting for its answer would fail the status whenever a host is frozen.

**The test.** `status_keeps_failing_through_a_stall_and_an_election_while_the_archive_is_not_shared`.
