# After a power cut, one slow disk kept the group down

- **Topic:** Replicas, disks and clocks

**Found by** a model that tested replication from outside.

**How it showed.** With one replica of five syncing in 1.5 s, a leader was elected and nothing committed. At 3 s no election ended.

**Cause.** After a power cut every voter is needed, but answers were held, and candidates were given, only the time that a majority takes. The sync of a vote was not measured at all, and
after a start it is the only one.

**Fix.** The time to sync is that of a majority that vouches, or else of the slowest voter that is running. A vote's sync counts while it lasts, and until the next entry's.

**Test.** `power::one_slow_disk_only_delays_the_group_after_a_power_cut`.

**Cost.** None while a majority vouches. Timeouts stop growing at a sync of 5 s.
