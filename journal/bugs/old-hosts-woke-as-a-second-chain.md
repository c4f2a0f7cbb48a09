# Frozen hosts woke as a second chain

- **Topic:** Restores and recoveries
- **Overturned by:** [the lease](../a-lease-from-the-archive.md), which replaces this guard

**Found by** a model that tried the project's own admitted limits on real processes.

**How it showed.** Every host was frozen, the chain was restored on others, and the old ones woke. They acknowledged hundreds of transfers, though they reached the archive, and one withdrawal settled on both chains.
With `--replace` they still acknowledged one or two, up to 412 ms after waking.

**Cause.** `bootstrap` only advised `--replace`. And a leader read the epochs once a second, beside its work, so it served until that reading ended. So did each replica that was elected after it.

**Fix.** `bootstrap` refuses a restore that leaves an epoch unnamed. A replica takes commands only until a deadline, which it renews ten times a second. After a start or a freeze it first reads the epochs.
Followers do that too, so an ordinary election does not wait for the archive.

**Cost.** A restore needs the flag. A leader that starts or wakes while the archive is away takes no command for 2 s.

**What it does not mend.** Hosts that cannot read the archive go on, since a lease on it would let its outage stop the chain. A forced recovery still only advises `--replace`.
A freeze that also stops the monotonic clock, as suspending a machine does, is not noticed. Reads are not held back.

**Tests.** `a_restore_does_not_start_unless_it_names_the_hosts_that_may_wake` and `hosts_that_were_replaced_while_frozen_acknowledge_nothing_when_they_wake`.
