# A storm of resends all but shut the gate

- **Topic:** Admission and load

**Found by** [the sweep of outages](../a-sweep-of-outages.md), and traced with counters at the gate.

After 90 s without the log, a node with a backlog of 200,000 resends let in about 3,000 a second, while execution was idle. The backlog grew.

**The cause.** Shedding kept the request threads busy, so an admitted send held its place at the gate for longer than the 100 ms that are allowed. The gate shed more, which freed no thread.

**The fix.** The resends that a line has called [may queue for a second longer](../a-backlog-at-the-wallets.md#a-longer-queue-for-a-line).

**Cost.** Other heavy clients find the gate full while they do.

**Test.** `a_line_gets_in_at_its_pace_though_each_send_is_slow_for_a_cause_that_shedding_does_not_end`.
