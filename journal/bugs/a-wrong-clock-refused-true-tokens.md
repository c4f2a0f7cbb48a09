# A node with a wrong clock refused true tokens, and honoured expired ones

- **Topic:** Wallets

**Found by** a model that tested a private chain from outside.

**How it showed.** A front whose clock was two hours slow answered a token that had expired 73 minutes earlier, gave each new one HTTP 401, and stayed ready.

**Cause.** Tokens were judged by the machine's wall clock.

**Fix.** They are judged by Harrowgate's time, which a majority's clocks keep: that of its last heartbeat, and the monotonic time since. A front takes it from the rpc nodes that it asks. Failing `/ready` on a wrong clock was the other option, but the node would still have honoured an expired token for a client that came to it directly.
Our first version believed each heartbeat, so the ones that had waited out a pause of the node took its time back. The time now keeps at least 98% of the monotonic pace, since a group slews by 1% at most.

**Test.** Every test in `crates/rpc/tests/node/private`, since their Harrowgate's time is decades from the nodes' clocks, and their tokens now go by it. `a_heartbeat_that_is_read_late_does_not_take_harrowgates_time_back` has the pause.

**Cost.** If Harrowgate's own time is wrong, every node refuses the same tokens.
