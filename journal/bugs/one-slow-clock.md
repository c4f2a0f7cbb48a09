# One slow clock, or one slow answer, set the group's time behind

- **Topic:** Replicas, disks and clocks

**Found by** a model that tested replication from outside, and by the independent check on seed 202.

**How it showed.** After a power cut, one ledger of three had a slow clock and another booted 70 s late. Harrowgate's time was then a minute behind. In the check, the log's time lagged by 0.3 s from its start.

**Cause.** When a bare majority's clocks disagreed for 60 s, the earliest won, although the group was waiting for the third replica anyway. And an answer was taken as
the earliest time that it could mean, which is a whole round trip behind if the answer was made at once. That it caused the check's lag is argued, not shown.

**Fix.** Clocks that disagree set the time only once the replica has rejoined and 10 s have passed, so the group is known to go on without the absent. That covers a forced recovery too. The other
group's time then settles the dispute, if it has one. Within an answer's round trip, a replica takes what an exactly known wall clock shows, if that agrees with the answer. The other group's time
bounds a step by the latest that its quickest answer can mean.

**Tests.** `clock::tests::one_wrong_clock_does_not_set_the_time_while_the_group_waits_for_late_machines` and `a_slow_answer_does_not_leave_the_time_behind`.

**With a wrong wall clock too,** the first answer still set the time, up to its whole round trip behind. Taking the middle or the end of the span only trades that for early expiries. So such a replica now stays unset, and serves
nobody, until an answer takes under 50 ms. After 5 s it takes the quickest that it has had, whose error is the link's own delay and cannot be measured from one end.

`a_slow_answer_does_not_leave_a_replica_with_a_wrong_wall_clock_behind` used to require a nearly right time from the one slow answer. That was wrong: had the answer been made at the end of its round trip, the same rule would be ahead by as much.
It now puts the answer at the start, the middle and the end, and requires no time from it, and the right time from the next.

**Cost.** A replica whose clock is slightly out can start out by as much, up to the round trip. One whose clock is far out, at a distant site, starts 5 s later after a reboot.
