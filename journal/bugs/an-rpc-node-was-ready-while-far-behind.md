# An rpc node was ready while far behind

- **Topic:** Admission and load

**Found by** a model that restarted an rpc node on a busy core, and in runs that cut off a site for a minute.

The restarted node passed `/ready` while it was 8 to 11 s behind. A node that came back from the cut passed it for 3 s while 60 s behind, and again once it had the head, with 13 s of the log still to execute.
It then had to ask the log about each send, and those searches filled its gate, so it shed 30,000 a second. While it caught up it answered `overloaded` at once, and so drew nearly all of an impatient client's load.

**The cause.** The node heard of commits only as fast as it executed. It timed one commit at a time, so it could lack the next for twice the 3 s. It got those 3 s even for commits that it had missed while it was away. And the head says little about the blocks in flight.

**The fix.** Readiness takes Harrowgate's head where the feed arrives, and times every commit. A node that was cut off from both groups, or frozen for 8 s, fails `/ready` while it lacks more than one block or lags 1 s behind the log, until it has caught up once.
A search of the log holds no place at the gate. A node that fails `/ready` answers `in doubt` after 1 s, in place of `overloaded`.

**Still open.** That ends the cases after a cut, but not the first. A node that is restarted on a core with eight busy loops still passed `/ready` while up to 11 s behind. The feed probably arrives late too on such a node, so it would have to ask Harrowgate for its head, or judge the age of what it hears.

**Cost.** A builder or verifier is also called behind after 3 s, where that took 3 to 6 s. A node that has returned can still pass `/ready` for up to a second, before it has heard how far the others are.

**Tests.** `a_commit_is_overdue_after_the_same_time_while_the_node_still_works_on_earlier_ones`, `a_node_that_was_cut_off_or_frozen_is_returning_until_it_is_level_with_both_groups` and `a_node_that_is_catching_up_neither_says_that_it_is_overloaded_nor_answers_at_once`.
