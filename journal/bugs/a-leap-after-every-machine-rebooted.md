# A clock's leap is taken if every machine has rebooted

- **Topic:** Replicas, disks and clocks

This was later fixed by [asking an outside clock](../a-second-opinion-on-the-time.md).

**Found by** a model that read the promises against the code.

**How it shows.** Every machine of both groups reboots, and most come back with clocks that are ahead by under 15 minutes. The chain takes that time for good, and allocations expire early.

**Cause.** Uptime tells a leap from downtime only within one boot. After every machine has rebooted, the wall clocks are the only evidence of how long the power was out.

**Why it is open.** [No rule can tell the two apart](../group-clock.md#why-one-leap-cannot-be-refused): one minute's outage with clocks ten minutes ahead gives every replica the same inputs as eleven minutes' outage with true clocks.
Believing the disks would let legs draw on expired allocations after every real outage. Saying "cannot tell" means waiting for an operator, which is done for a step of over 15 minutes. Doing so for every step would let no power cut end without a person.

**What was fixed.** The stop for an upgrade from 0.2.0 counted as such a reboot, and no longer does. That test is `a_leap_during_the_upgrade_from_an_unchecked_file_does_not_move_the_time`.

**Test.** `a_leap_does_not_move_the_time_even_if_every_machine_has_rebooted`, which is expected to fail. `a_leap_after_every_machine_has_rebooted_gives_the_same_inputs_as_a_longer_outage` checks the proof's premise.
