# A follower that was cut off from a loaded leader tried its links for ever

- **Topic:** Replicas, disks and clocks

**Found by** reading the code of [the fix for large commands](a-large-command-deposed-the-leader.md). It was never released.

**How it showed.** In the simulation of elections, a follower lost its link to a leader that had a load. The load then ended, but the follower went on asking a peer for a trial's bytes every 5 s.

**Cause.** The leader's load came from its last report, however old that was. Only the followers' reports had to be recent.

**Fix.** The leader's report counts for 3 s, which is how long the rate in it stands anyway. The 1 s that the followers' reports get would be too short, since a full link holds up the leader's.

**Test.** `a_follower_that_is_cut_off_from_a_loaded_leader_does_not_try_links_for_ever`. It counted six trials in 30 s before the fix.

**Cost.** None is known. The old figure could also lengthen the wait for a heartbeat, but that wait ends before 3 s anyway.
