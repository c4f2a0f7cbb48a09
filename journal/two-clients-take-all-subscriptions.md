# Two clients could take every subscription to a hash

**Found by** a model that read the code.

**How it showed.** It was not shown on a running node. A node allows 256 subscriptions to one hash or sender, and each client could have 128.

**Cause.** Nothing was kept for a third client.

**Fix.** The last 64 go one each to clients that have none. It now takes 66 addresses to fill them, so this raises the price and does not end it.

**Tests.** `no_connection_and_no_client_can_take_all_the_subscriptions_to_anything` in `crates/rpc/src/watchers.rs`.

**Cost.** Two clients can have 192 together.
