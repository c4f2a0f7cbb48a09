# A closing WebSocket cut a held send

- **Topic:** Wallets

**Found by** a model that tested a private chain, on real processes.

**How it showed.** A socket's token expired while a synchronous send was held. viem threw with no hash, and the payment was made. A subscription that ended did the same on any chain.

**Cause.** Such a socket waited 15 s for its calls and then closed, but a send may be held for 55 s. Only a drain told held calls to end.

**Fix.** After those 15 s the socket tells its held calls to end, and gives them 8 s more. The send then gets error 4, with its hash.

**Test.** `it_also_answers_a_synchronous_send_that_would_be_held_past_its_close` in `crates/rpc/tests/node`.
