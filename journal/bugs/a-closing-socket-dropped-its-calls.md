# A closing socket dropped its calls

- **Topic:** Wallets

**Found by** a model that recorded sends while it killed nodes.

**How it showed.** After every rpc node was killed, 6 of 9,990 sends on a front's WebSocket got no answer. That run's script was not kept.

**Cause.** An `eth_subscribe` subscription can end only by closing its socket, and did that at once, over the calls in progress. This gives the same symptom every time, but we cannot show that it was that run's cause.

**Fix.** The socket reads no more, answers what it has taken, and then closes.

**Cost.** A client with a held call learns up to 15 s later that its subscription has ended.

**Tests.** `a_socket_that_loses_its_subscription_first_answers_the_calls_that_it_has_taken`.
