# One stuck disk kept the healthy replicas from trimming their logs

- **Topic:** Replicas, disks and clocks

**Found by** a model that tested slow disks from outside.

**How it showed.** With one follower's syncs stuck, a healthy follower's Raft log grew to 201 MiB and stayed there. With that follower killed, it stayed at about 64 MiB.

**Cause.** A replica asks the others to keep their logs for as long as its copy lasts, and a copy on a stuck disk lasts for ever. Only the bound of 16 GiB was left.

**Fix.** It does not ask while one of its syncs has been open for a minute. The 5 s after which a disk is reported as stuck would be too few, since a merely slow disk would then copy again and again.

**Test.** `copies::logs_are_not_kept_for_ever_for_a_disk_that_is_stuck`.

**Cost.** A disk that comes back after over 90 s may need a second copy. The test takes that long too.
