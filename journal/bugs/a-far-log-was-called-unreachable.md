# A log that was 500 ms away was called unreachable

- **Topic:** Links and followers

**Found by** a model that swept distances and link rates on real processes.

**How it showed.** With every node 500 ms from every other, each read of a pending nonce got -32002, in seven runs. At 400 ms all were answered. Blocks committed throughout, and no answer was wrong.
At 10 Mbit/s as well, a node's first batch of 220 KB was in doubt on 42 resends, until one small send got through.

`kestrel status` said "protocol version unknown", and "waiting for confirmations" of blocks that had them all.

**Cause.** Fixed times, each shorter than the round trips that it had to cover.

- A read waited 3 s for the log's end. The leader gave its own round of that read 1 s, and then wrote an entry instead.
- A leader that was silent for 750 ms counted as out of reach, so calls went through a follower.
- A call's attempts ran out of time at 1 s and 2 s before one was answered, and the next call started from 1 s again.
- The append that only read the log's clock carried the whole batch, and was given up with the send. So a resend started from nothing.
- `status` gave a new connection and a read 2 s. It took the wait from an rpc node, which cannot see confirmations.

**Fix.** A read waits beyond 3 s for as long as the log's feed is heard, up to 15 s, and the leader's round lasts while it leads. A node is out of reach only after two round trips, timed by the knock that already asked whether it was back.
A timeout that proved too short stays at twice the last answer's time. The clock is read by one empty append, which outlasts the send.
`status` falls back on the version in the leader's own status, and asks the builders whether the next block waits for its commit.

Scaling the read's limit by the round trip was rejected, since slow disks and lost attempts lengthen a call too.

**Tests.** In `crates/rpc`, `the_pending_nonce_can_be_read_however_far_away_the_log_is` and `a_first_send_to_a_far_log_is_settled_by_resending_it`. In `crates/net`, `a_leader_that_is_only_far_away_is_not_out_of_reach_while_its_answer_travels`.
For `status`, `the_protocol_version_is_known_from_a_leader_too_far_away_to_answer_a_call_in_time` and `a_block_that_a_current_builder_is_committing_waits_for_no_confirmation`.
On real processes at 500 ms and 10 Mbit/s, every read was answered, and the first batch was accepted on its third try.

**Cost.** A node that hears the log's feed, but whose calls get no answer, says so after 15 s and not 3 s. `status` waits 10 s for an rpc node that is ready and hangs.

**Left.** The check of Harrowgate's head still has 1 s, so at this distance reads are marked stale, which is true to what the node knows. `status` gives a node 2 s to connect and answer, so it must run within about 450 ms of each.

A later model reproduced both on real processes, through a delaying proxy and the fault injector. At 400 ms each way `status` exited with 0 and no read was stale. At 500 ms it called every node down, and five reads of five were answered and marked stale.
Both were left as they are. Silence is all that tells a far node from a frozen one, so some distance fails under any limit. A longer one would delay every `status` that meets a frozen node, and hold up reads at the start of every outage. The manual now gives the limit of `status`.
