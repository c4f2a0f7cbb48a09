# An outage's backlog was taken for an overload

- **Topic:** Admission and load

**Found by** the load generator, which counted up to 258 unexplained refusals after long outages of Harrowgate on four cores. Those that were looked at were `busy`.

**How it showed.** In a unit test, a node that had taken 270,000 transactions while Harrowgate was away said `busy` as soon as it was back. That is three minutes at 1,500 a second.
The runs with the 258 were not repeated, so this is one cause of such refusals, and perhaps not the only one.

**Cause.** Admission closes when 200,000 transactions are overdue. The rule was off during an outage, and then counted all that the outage had left.

**Fix.** Records that come once Harrowgate has been silent for 15 s do not count as overdue. An overloaded node misses Harrowgate for some seconds at a time, so a shorter silence excuses nothing.

**Test.** `admission_stays_open_when_harrowgate_returns_from_a_long_outage` in `crates/rpc/src/health.rs`.

**Cost.** After an outage, the backlog can grow by a further 400,000 transactions before admission is fully closed. The log's own limit still applies.

**The other unexplained refusals.** The generator counts every `busy` as unexplained. The 47 under all floods on a starved host were not recorded by reason, so they cannot be explained now.
