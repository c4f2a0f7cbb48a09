# Two clients could take every subscription to a hash

- **Topic:** Admission and load

**Found by** a model that read the code.

**How it showed.** It was not shown on a running node. A node allows 256 subscriptions to one hash or sender, and each client could have 128.

**Cause.** Nothing was kept for a third client.

**Fix.** The last 64 go one each to clients that have none. That only raised the price, to 66 addresses. So a client's first subscription to a hash is now always taken: a hash changes only a few times, and the budget for subscriptions bounds what its watchers cost.
A sender's transactions have no such end, and each watcher cost a copy of every change. So a client's first subscription that lists just one sender is also always taken, and those past the 256 share one copy.
Subscriptions to every transaction stay at 256, since each costs the node as much to serve as all its traffic. A wallet needs none.

**Tests.** `no_connection_and_no_client_can_take_all_the_subscriptions_to_anything` and `a_wallet_can_watch_its_hash_whoever_else_does` in `crates/rpc/src/watchers.rs`. So is `a_wallet_can_watch_its_address_whoever_else_does`.

**Cost.** Two clients can have 192 together.
