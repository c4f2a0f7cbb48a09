# A restore asked for a history after two recoveries that lost nothing

- **Topic:** Restores and recoveries

**Found by** a model that walked through random sequences of an operator's steps on real processes.

**How it showed.** The log was forced twice while the archive was away. A later restore refused without `--history`, and falsely said that the newest epoch lacked archived events.

**Cause.** The log records only its last fork. That parent had never reached the archive, so no epoch led back to the first log.

**Fix.** Before it refuses, a restore looks for each other log's last archived row in the log that it restores. One whose row is there has lost nothing. Guessing the first fork's time from its number was rejected, since the survivor may have been far behind.

**Test.** `a_log_that_was_forced_twice_while_the_archive_was_away_needs_no_history_named`.

**A second cause.** That test then failed in one full run of five. The check compared two different times: the archive names a piece by when its last row was written, and the restore took the time of that row's last record. A cut has the time at which it was due, so the two differ whenever the log is a millisecond late with it. The first guesses were two recoveries within one second, and a piece that was half written. Both comparisons now use the time of writing. `a_log_whose_last_archived_row_is_a_late_cut_needs_no_history_named` pauses the log across a cut, and fails without that.

**Cost.** A restore that would have refused reads one more segment for each log.
