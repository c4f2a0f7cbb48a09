# An outage of Harrowgate ended a bank's subscription

- **Topic:** Wallets

**Found by** a model that tested a private chain from outside.

**How it showed.** With one rpc node down, an outage ended a bank's subscription to statuses with "cannot tell", while its wallet's own went on.

**Cause.** News of the log waits for a check of the rights, and a failed check was taken for the end.

**Fix.** It checks again until one passes. A node that is behind ends its subscriptions by the same rule as on a public chain.

**Test.** `a_banks_subscription_waits_while_harrowgate_and_another_rpc_node_are_away`.

**Cost.** The bank hears nothing meanwhile, and its subscription still ends if more news waits than a subscriber may have.
