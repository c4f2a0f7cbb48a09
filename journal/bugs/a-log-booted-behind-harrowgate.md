# A log booted behind Harrowgate

- **Topic:** Replicas, disks and clocks

**Found by** a model that tested deadlines on real processes.

The log's hosts lost power, and booted with wall clocks that were 6 s behind. The clocks were corrected at once. On a chain with 5 s proofs and 10 s to settle, 179 of 179 payments then expired, and would have for about 11 minutes.

**The cause.** A group with no time heard the other group's, but used it only as a ceiling. It took wall clocks that were up to 10 s behind that, and then [slewed](../group-clock.md) at 1%. Payments are stamped by the log's clock and expire by Harrowgate's, so the difference came out of each one's slack.

**The fix.** Such a group now steps to the other group's time, as exactly as the round trip allows. Wall clocks that are further behind still wait for an outside clock.

**Cost.** If the group that stayed up is ahead by some seconds, the one that reboots is now ahead with it, until both have slewed back.

**Test.** `wall_clocks_that_are_a_little_slow_give_the_other_groups_time`.
