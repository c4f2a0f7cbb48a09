# Unread replies had no bound

- **Topic:** Admission and load

**Found by** a model that tested the public ports from outside.

**How it showed.** One WebSocket sent calls with a long ID, and read at 4 MiB a second. HTTP/2 connections with no token left replies unread and kept fetching the metrics. Each took a node past 3,000 MiB.

**Cause.** IDs, small answers and notifications are never withheld, so they were charged whatever was held. Only a connection that had stopped moving was closed. Pages such as the metrics were not counted at all.

**Fix.** Such bytes may pass a client's share, or the node's budget, by a quarter. Past that, the connections that hold most are closed, however fast they read. Pages are counted in the same way. The WebSocket's case then peaked at 421 MiB.

**Rejected.** A limit on IDs, or reading no further request, leaves the replies of the requests that are already in progress, which can be many times their size.

**Tests.** `replies_that_are_never_withheld_are_bounded_although_their_connection_moves` in `crates/admission/tests/port`.

**Cost.** A client that leaves over 320 MiB unread loses connections, and the answers that waited on them.
