# A group that had more than doubled forked on old disks

- **Topic:** Replicas, disks and clocks

**Found by** a model that tested, from outside, the limits that the manual admitted.

**How it showed.** After growth from one voter to three, or from three to seven, the first members came back on disks from before it. They elected one of their own, answered without an acknowledged transfer, and acknowledged another that was then lost.

**Cause.** The bad-disk rule counts by the voters that a replica's own log names. On those disks the first members were every voter, though they were a tolerated minority of the real group.

**Fix.** A replica that starts does not stand while its voters are outnumbered by other listed replicas that are silent or further on. Only then can those voters be a minority.
The first idea was to hear from a majority of the topology, but empty spares could make up that majority. `replica recover --force` lifts the wait.

An image of a whole host brings back the old topology too, and no rule can help there. So `replica add` now asks for `--allow-unsafe` from the seventh voter, and says what to do.

**Test.** `the_first_member_of_a_grown_group_does_not_go_on_alone_from_an_old_disk`, in `crates/raft`.

**Cost.** A group whose topology lists more stopped spares than it has voters does not resume after a restart of all its voters, until spares are started or removed. Its status says so.
