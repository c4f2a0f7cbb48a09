# An idle gate divided by zero

- **Topic:** Admission and load

**Found by** a model that read [the gate's new allowance](../the-gate-when-a-site-is-lost.md), and then showed it on real processes. No release had the bug.

An rpc node exited when a burst came about 1,489 s after its last append.

**The cause.** The gate divides one fading rate by another, for the mean number of appends that a send waits for. If the last append was one send in a second wave, the divisor faded to zero about 2 s before the other rate did, and an infinite duration panics.

**The fix.** The divisor is at least one send a second.

**Test.** `the_time_that_work_may_take_stays_bounded_however_long_the_gate_is_idle`.
