# Rejoining raised the mark past the disk

- **Topic:** Replicas, disks and clocks

**Found by** a model that read the code, and shown by one that tested from outside.

**How it showed.** A follower with a slow disk rejoined and was killed. With another replica of three dead, its restart halted the group, and it claimed to lack an entry that it had synced.

**Cause.** A follower can apply an entry before it has synced it. Rejoining put that entry in the mark, and the queued write died with the process.

**Fix.** A replica rejoins once the entry is both applied and synced, which is what the model had assumed all along.

**Test.** `store::log::tests::a_replica_that_applies_ahead_of_its_disk_rejoins_only_once_it_has_synced`.

**Cost.** A replica with a slow disk is ready one sync later.
