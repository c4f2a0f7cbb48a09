# A log leader that could not reach Harrowgate kept the old backlog limit

- **Topic:** Admission and load

**Found by** a model that tested the core from outside.

**How it showed.** A raise from 10,000 to 16 million had committed, and half of 20,000 sends were shed at the old limit.

**The cause.** Every replica read Harrowgate's head, but only the leader acted on it.

**The fix.** Any replica that is in touch with its group submits the new terms. It reads its own terms before it asks, so a slow reply does not bring older ones back. The report of the log's history after a recovery had the same mistake, and any replica now makes that too.

**The tests.** `an_amended_backlog_holds_although_the_logs_leader_is_cut_off_from_harrowgate`.

**The cost.** An amendment can add one entry to the log for each replica, and not one in all.
