# A leader that was being replaced kept the group down after a power cut

- **Topic:** Replicas, disks and clocks

**Found by** a model that tested replication from outside.

**How it showed.** Power failed when only the retiring leader had the entry that retired it. Every replica returned, and nobody was elected, even with `recover --force`.

**Cause.** That replica had the longest log, so it refused every candidate. It was no voter in its own newest membership, so it never stood.

**Fix.** A voter of the last membership that it knows to be committed may stand too. openraft and the model already allowed that.

**Test.** `replacing::a_group_resumes_after_a_power_cut_in_which_only_its_retiring_leader_has_the_last_change`.

**Cost.** A retired replica that restarts may ask for pre-votes, which are refused, until it is stopped.
