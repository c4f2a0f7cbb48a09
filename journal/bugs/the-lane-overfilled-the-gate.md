# The lane let more sends wait than the manual allows

- **Topic:** Wallets

**Found by** a model that tightened a test, which a second reader had called too loose.

**How it showed.** The manual says that never more than 32,768 sends wait at a node for the log. The test allowed 49,999, and with the true bound it failed at 43,312. We first took that for a mistake in the tighter test.

**Cause.** The lane for modest callers had a rate but no bound, so it went on adding to a gate that was full. A request that found any room also got sixteen groups in.

**Fix.** Nothing passes the capacity. Its last sixteenth can be had only through the lane, and the less a caller has asked for, the more of that it may use. With a plain cap, a flood would have taken that room too.

**Tests.** `a_flood_takes_no_more_than_the_capacity_and_leaves_some_for_a_modest_caller`, and `sends_that_wait_for_the_log_are_bounded_and_the_rest_of_a_batch_is_shed` with the true bound.

**Cost.** Heavy callers are held back at about 30,720 waiting sends. That matters only to a node whose rate and distance from the log keep so many on their way, such as 100,000 a second at 300 ms.
