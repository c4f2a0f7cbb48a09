# The recipe for alloy preferred a bad node

- **Topic:** Wallets

**Found by** a model that tested the clients, on real processes.

**How it showed.** With two URLs, of which one node was cut off, 12 or 13 of 20 payments failed with "cannot tell".

**Cause.** `FallbackLayer` takes the first reply with HTTP 200, and the bad node's error came first.

**Fix.** Each node's transport turns -32002, -32603 and `in doubt` into a failure of its own.

**Test.** "a node that at once cannot tell fails no payment beside a healthy one" in `tests/alloy`.
