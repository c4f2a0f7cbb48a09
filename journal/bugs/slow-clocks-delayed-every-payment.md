# Clocks that were slow at a boot delayed every later payment

- **Topic:** Replicas, disks and clocks

**Found by** a model that tested maintenance from outside.

**How it showed.** Harrowgate's machines were off for 45 s, and booted a day slow for 10 s. Every payment then took 45 s, although the log had the true time throughout.

**Cause.** The other group's time only capped a step. Slow clocks were accepted, so Harrowgate went on from its last entry, and could catch up by only 1%.

**Fix.** Clocks that are over 10 s behind the other group's time count only once an outside clock agrees. A short step first waits for that group's answers, since a clock that goes on from where it stopped looks like a short outage.
Taking the other group's time outright was rejected: if that were ahead, it would expire allocations for good.

**Test.** `clocks_that_are_far_behind_the_other_groups_time_do_not_set_the_time`, in `crates/raft`.

**Cost.** The group serves nobody until its clocks are corrected or confirmed.
