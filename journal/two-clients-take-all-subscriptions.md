# Two clients could take every subscription to a hash

**Found by** a model that read the code.

**How it showed.** It was not shown on a running node. A node allows 256 subscriptions to one hash or sender, and each client could have 128.

**Cause.** Nothing was kept for a third client.

**Fix.** The last 64 go one each to clients that have none. That only raised the price, to 66 addresses. So a client's first subscription to a hash is now always taken: a hash changes only a few times, and the budget for subscriptions bounds what its watchers cost.
A sender's transactions have no such end, so 66 addresses can still take all the subscriptions to one sender, or to every transaction. Its wallet can then watch its hashes.

**Tests.** `no_connection_and_no_client_can_take_all_the_subscriptions_to_anything` and `a_wallet_can_watch_its_hash_whoever_else_does` in `crates/rpc/src/watchers.rs`. `a_wallet_can_watch_its_address_whoever_else_does` is expected to fail.

**Cost.** Two clients can have 192 together.
