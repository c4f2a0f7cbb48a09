# No state was archived while one log replica could not reach Harrowgate

- **Topic:** The archive and history

**Found by** a model that tested the operator's tools from outside.

**How it showed.** With the first log replica cut off from Harrowgate, the archive had no state a minute after the log first dropped records. `kestrel status` exited 0.

**Cause.** A replica that could not read the head did nothing, and did not count as failing. So the others went on leaving the upload to it.

**Fix.** A replica whose last call to Harrowgate or to the log failed comes last in the choice of the uploader. It also still compares the newest archived state
with the log's window. If a state is due, the attempt counts as failed, so there is an alert even if every replica is cut off.

**Test.** `a_replica_that_cannot_reach_harrowgate_gives_up_its_turn_and_reports_a_due_state`, in `crates/follower`.

**Cost.** A long outage of Harrowgate also raises this alert, if a state is due.
