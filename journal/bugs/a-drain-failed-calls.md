# A drain failed calls

- **Topic:** Wallets

**Found by** two models that drained nodes under load.

**How it showed.** Clients that polled every 5 s had their connections reset. And calls on a WebSocket with one held call went unanswered for up to 5 s, until it closed.

**Cause.** A closing port closed a connection 5 s after its last call, which is just when such a client's next one arrives. A busy socket was read for only 5 s, though its held call kept it open for 10.

**Fix.** The wait for an idle connection counts from the port's closing, and is 6 s, so it has no fixed relation to any client's polls. A socket is read for as long as it has a held call, and holds no new one after 5 s.

**Cost.** A drain with an idle HTTP/1 connection always takes 6 s. HTTP/1 and WebSocket cannot announce a close, so a call that crosses one on the wire is still lost, unrun.

**Tests.** `a_drain_does_not_close_a_connection_just_as_its_next_poll_is_due` and `a_draining_node_serves_a_socket_for_as_long_as_it_holds_one_of_its_calls`.
