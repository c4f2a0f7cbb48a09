# Marks were deleted at a logout, and nobody knew

- **Topic:** Replication
- **Summary:** A replica checks its mark four times a second, makes it again if it was deleted, and reports that.

**Found by** a model that tested the replicas from outside.

**How it showed.** systemd empties a user's part of `/dev/shm` at their last logout. A replica went on writing to its open file, so nothing failed until its next restart, which then counted as a reboot. With two replicas of five down, that halted the group.

| Option | Verdict |
| --- | --- |
| Only document `RemoveIPC=no` | Other programs clean that folder too, and the loss would stay silent. |
| Keep marks under `/run` | It needs root or a unit's own folder, which systemd by default removes when the unit stops. That is just when the mark is needed. |
| Check the file at every sync | It adds system calls to each commit. |
| **Check four times a second, make it again, and report it** | Chosen. |

The check compares inodes, so it also notices a file that was replaced or moved. The old file is emptied, since an outdated mark that was put back would vouch for an old disk.
A deletion while the process is down, or in its last 250 ms, cannot be mended. It is safe, and costs the right to vouch. That is why the status shows a deletion for a day.

**Test.** `a_deleted_mark_is_made_again_so_a_restart_beside_a_dead_replica_does_not_halt_the_group`.
