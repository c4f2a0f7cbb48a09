# A node's own pause failed an upload that it was reading

- **Topic:** Admission and load

**Found by** a model that ran the scripts of older bugs again.

**How it showed.** About one run in five of twelve uploads at once had one fail with HTTP 408, although its client had never slowed.

**Cause.** A body's deadlines went by the clock. After a pause of the node, the timer could fire before the socket was read.

**Fix.** A body that waits is looked at every 100 ms, and its deadlines move by as much as a look is late. That also replaces the rule that excused the wait for memory.

**Test.** `a_pause_of_the_node_does_not_count_against_a_body`. `a_trickle_is_overdue_on_time` shows that a slow client gains nothing.

**Cost.** A stalled body wakes ten times a second, where it woke four times.
