# Old images of its first hosts forked a grown group

- **Topic:** Replicas, disks and clocks
- **Overturned by:** [the lease](../a-lease-from-the-archive.md) in part: an image that reaches no witness now serves nobody

**Found by** the model that fixed [the same for old disks](a-grown-group-forked.md). It wrote that no rule could help here, which was wrong.

**How it showed.** A group grew from one voter to three. The first host came back from an image, with its old disk and its old topology, elected itself and served, beside the two others.

**Cause.** Only the topology told a replica that its voters might be outnumbered. But the newer members keep calling it, and it reads the archive at each start.

**Fix.** Those calls now carry the committed voters, and each leader records them beside the epochs. A replica does not stand once it has heard of later voters of which its own are no majority.
If it was elected before it heard, it stops with `history_lost`. A barrier comes first, so that a deposed leader which has merely slept through the change raises no alarm.

The archive's last entry would have been a simpler witness. But that would also halt a group whose disks are all old, which is meant to go on and close for review.

The check first ran on Raft's own thread, where it could wait for the status. `raft_never_waits_for_a_reader_of_the_status` caught that.

**Cost.** A replica that has rebooted waits 1.5 s before it stands, so a group resumes that much later after a power cut. One small object for each change of voters.

**What has no fix.** An image that no witness reaches has the inputs of a power cut on the day that it was taken, after which it must go on. Until a witness does reach it, what it acknowledges is lost.

**Tests.** `newer_members_stop_a_first_member_that_is_back_on_an_image_of_its_host` and `the_archive_keeps_an_image_of_a_grown_groups_first_host_from_going_on_alone`.
`an_image_of_a_first_member_that_no_witness_reaches_does_not_go_on_alone` is expected to fail.
