# Quiet subscriptions were closed when an rpc node stopped

- **Topic:** Wallets

**Found by** a model that tested fronts and stock clients from outside.

**How it showed.** Of about 150 subscriptions to rare logs, over 130 were closed as `busy` when their rpc node stopped.

**Cause.** The front resumed each at its last message, so the other node read thousands of old blocks for each. And a subscription ended if one such read waited 5 s for a worker.

**Fix.** An rpc node tells the front of every sixteenth block that a subscription to logs has passed. The front asks for that with a new field, so nodes of release 0.4 neither send nor get it. The read now waits for its worker.

**Cost.** One small item for each subscription to logs, every sixteen blocks.

**Tests.** `a_quiet_subscription_goes_on_without_the_blocks_that_it_has_passed`.
