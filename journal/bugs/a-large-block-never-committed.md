# A block whose legs took over 3 s to upload never committed

- **Topic:** Links and followers

**Found by** two models that tested legs and the public ports from outside.

**How it showed.** With builders on 100 Mbit/s links, a proved block of 56,000 legs waited for 131 s on an idle link, and nothing after it could commit. So did 6,000 legs
at 4 Mbit/s, and a large block with the builders 300 ms away.

**Cause.** A call had a fixed time, whatever its size. The first attempt ended after 1 s and the second after 2 s, whole copies went to the other replicas beside them, and each
retry began at the first byte. HTTP/2's ping also waited behind the data, and closed the connection after 3 s.

**Fix.** A time limit is now a limit on silence, in `kestrel_net::Progress`, for every call between nodes.

- A sender cannot see its own progress, because sockets and proxies take megabytes at once. So the callee puts one-byte receipts ahead of its reply while a large request arrives.
- No other replica is tried while the leader's attempt moves. Once it stops, the hedge follows after the same delay as before.
- The pings' timer starts again whenever any byte arrives.
- Large requests have a connection of their own. One that is abandoned takes its connection with it, or its bytes would stand before the retry.
- A builder's write may wait 16 s for its answer, and a timeout that was too short stays doubled for the next call. A send keeps its 5 s.

Submitting no legs was rejected, since it would not help a call that extends the hold list.

**Tests.** In `crates/net/tests/transfers.rs`: `a_request_that_outlasts_its_limit_and_the_pings_reaches_the_leader`, `a_reply_that_outlasts_its_limit_arrives` and
`a_transfer_that_stops_moving_ends_and_does_not_hold_up_the_next`.

**Cost.** One more connection to each peer that gets a request of 128 KiB or more. Frames are 64 KiB, down from 256, since progress shows a frame at a time. The effect on speed was not measured.
