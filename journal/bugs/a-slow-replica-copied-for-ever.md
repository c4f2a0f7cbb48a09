# A replica with a slow disk copied the tables for ever

- **Topic:** Links and followers

**Found by** a model that tested slow disks and links from outside.

**How it showed.** A ledger replica whose syncs took 250 ms returned under 6,000 commands a second. A second after each copy, which took 105 s, it was too far behind for the log again.

**Cause.** It asked the others to keep their logs only while files moved, and they heeded that for 30 s. Making and opening the tables takes hundreds of syncs. A failed
attempt also threw its blank tables away.

**Fix.** The blank tables are made before the source's files are pinned, and last from one attempt to the next. Logs are kept from the order until the replica is in touch, or has
stopped applying. A source that declines at once has no logs kept, since it may be short of room.

**A failed attempt.** Logs were first kept only from the pin, since the copy is as new as that. The script still looped: the leader goes on from the entry in its order, and had dropped
what followed it while the blank tables were made.

**Tests.** `logs_are_kept_while_a_slow_disk_makes_the_tables_for_its_copy` and `logs_are_kept_for_as_long_as_a_slow_disk_takes_to_open_its_copy`, in `crates/raft`.

**Cost.** The blank tables are no longer made while files move. A replica whose disk hangs during a copy makes the others' logs grow, up to the same 16 GiB as before.
