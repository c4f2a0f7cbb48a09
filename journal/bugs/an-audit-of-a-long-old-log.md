# An audit could not pass the upgrade if the old log took over 30 s to read

- **Topic:** The operator's tools and the manual

**Found by** a model that tested the operator's tools from outside.

**How it showed.** Over a 10 Mbit/s link, with 360,000 records of release 0.1.0, `kestrel audit` checked every old block and then exited with "the log or Harrowgate stopped answering". Every later audit did the same.

**Cause.** Each block had 30 s, and the first block of version 2 reads the whole old log again.

**Fix.** The limit now covers only a wait in which no record or commit arrives. Heartbeats do not count, and neither does the time to execute.

**Test.** `a_replay_reads_the_old_log_for_as_long_as_records_come_and_no_longer`.

**Cost.** None.
