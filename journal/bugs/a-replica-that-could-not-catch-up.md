# A replica could not catch up from afar, on a narrow link, or from slow disks

- **Topic:** Links and followers

**Found by** a model that tested replication from outside.

**How it showed.** An empty replica 300 ms away never copied the tables. One that had missed 40 MB had under 7 MB of it after 120 s at 10 Mbit/s. With syncs of 250 ms on the others, every copy failed after 4 s.

**Cause.** Three fixed limits. Members had 300 ms to say what they hold. Parcels shared the link evenly, so none arrived within its 10 s, and the first timeout cancelled all. A source had 4 s to write its files.

**Fix.** The survey waits for the first member that can serve, and then 300 ms for the rest. All the parcels for one member, and the stream of their answers, count as one transfer, which ends only when nothing
has moved for 10 s. A copy's files and a backup's rows are judged by their bytes. A disk's work cannot be seen to move, so the limits for it grow fourfold after each timeout; pings still notice a dead or frozen source.

**Tests.** `copies::a_distant_member_copies_the_tables`, `copies::a_member_behind_a_narrow_link_catches_up_from_the_log` and `copies::a_member_copies_from_sources_with_slow_disks`.

**Cost.** After a timeout, the next source that is alive but has a stuck disk is waited for longer.
