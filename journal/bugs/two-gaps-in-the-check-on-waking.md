# Two gaps in a waking replica's check

- **Topic:** Replicas, disks and clocks
- **Overturned by:** [the lease](../a-lease-from-the-archive.md), which replaces this guard

**Found by** a model that tested restores, by reading the code.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With the archive away, a group whose pause showed only on its wall clocks served after 2 s. | The length of the pause was taken from the group's time, which stands still with a paused virtual machine. | The lead of the running voters' median wall clock counts too. |
| A replica that was brought from one replaced history into another served. | It waited until its history changed, and never looked the new one up. | It looks again after each change. |

Going by the replica's own wall clock was rejected, since one wrong clock on a leader would then stop a chain whose archive is away.

**Cost.** While the archive is away, a leap of 10 s in half of a group's running wall clocks stops it until the clocks are corrected, the archive is back or the operator confirms.

**Tests.** `a_pause_that_only_the_wall_clock_shows_counts_while_the_archive_is_away` and `a_replica_that_is_brought_into_another_replaced_history_still_waits`.
