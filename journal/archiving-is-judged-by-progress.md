# `status` judges archiving by its progress

- **Topic:** Operating
- **Summary:** Ages are computed when the status is read, so work that hangs fails.

**The problem.** A leader whose standard error was not read stopped archiving. `status` exited with 0, and a restore lost all 60 of a bank's edits. The leader did compute how far behind the archive was, but in the task that had stopped.
That cause has been removed. Any other call that blocks the task would have had the same effect.

**The choice.** The work now records when it last made progress, and the age is computed when the status is asked for. So work that hangs fails by doing nothing. There are three such ages: of the newest piece, of the wait for sealed segments, and of the scrub's pass.

**A second hole.** Each new leader counted the archive as current from its election. Leaders that changed every few seconds, or one that kept restarting, would never have been behind.

| Option, all argued | Verdict |
| --- | --- |
| Fail until a new leader has stored something | `status` would fail for 2 to 4 s after every election. |
| A new leader inherits the last one's age | Its followers hear that late, so it also fails falsely, and a restart forgets it. |
| `status` reads the archive | A monitoring host has no keys to it, and an idle log stores nothing. |
| **`status` waits up to 10 s for a new leader's first upload** | It is only slower, and only just after an election. |

**Left.** The alerts' gauges are still set by the node's own loop. A frozen node is caught by its heartbeat, and is not ready.

**Tests.** `a_leader_whose_progress_stops_fails_although_it_reports_no_error`, and `a_scrub_that_hangs_fails_status_past_the_limit_and_a_restart_does_not_reset_its_age`.
