# No connection was ever made over a round trip of a second

- **Topic:** Links and followers

**Found by** a model that read the code while it tested slow links.

**How it showed.** It was not seen on real processes. The fault injector delays a connection only once it is made, and the kernel at hand had no `netem`.

**Cause.** A TCP connection takes one round trip, and each attempt was dropped after 1 s. So a link with 500 ms each way, or a narrow one with that much queued, never got a connection.

**Fix.** A dial still fails after 1 s, so that its callers go elsewhere as soon as before. But its attempt is kept for up to 5 s, and the next dial finishes it if that comes first. A longer limit was rejected, since every call to a dead machine would wait for it.

**Test.** `connect::tests::a_long_round_trip_connects_and_a_lost_attempt_holds_up_no_other`, in `crates/net`, on simulated attempts.

**Cost.** One more socket for each peer that does not answer.
