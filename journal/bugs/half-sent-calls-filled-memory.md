# Half-sent calls could fill a node's memory

- **Topic:** Admission and load

**Found by** a model that reviewed the design of release 0.4.0. It was read from the code, and never shown on a cluster.

**The cause.** The transport bounded each call, at 128 MiB, and a connection could have thousands. Any node could send all but the last frame of each.

**The fix.** A callee counts every frame from its arrival until its message is whole, against one budget for the caller's name. A budget for each connection would not do, since a caller can open more.
Withholding credit was considered, but several large honest requests could then wait for each other for ever. So the connection is closed.

**The test** is `half_sent_requests_are_bounded_across_a_callers_connections_and_whole_ones_are_not`.

**The cost.** Each frame takes a semaphore's permits, which was not timed. Whoever has several certificates has a budget for each.
