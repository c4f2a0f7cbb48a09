# ethers heard no events behind HAProxy

- **Topic:** Wallets

**Found by** a model that tested the clients, on real processes.

**How it showed.** At a quiet balancer with two nodes, stock ethers heard 0 of 20 withdrawals, and its `error` event was silent.

**Cause.** A filter lives at one node. The configuration dealt requests out in turn, and ethers makes two for each block, so its polls all went to the other node.

**Fix.** A request whose body names a filter is balanced by the client's address, and all others still go in turn. ethers then heard 20 of 20.
`balance source` would put a large client on one node, and send its "ask another" back there. A stick table keeps sending to a node that drains. `balance random` would fail half of the polls.

**Cost.** HAProxy waits for a request's body, up to 16 KiB, before it picks a node.

This fix was [later replaced](a-watcher-lost-its-filter-in-a-rolling-restart.md).

**Test.** "each poll of a filter reaches the node that has it" in `tests/proxy`.
