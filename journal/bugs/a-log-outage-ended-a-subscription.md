# An outage of the log ended a new subscription

- **Topic:** Wallets

**Found by** a model that tested the core from outside.

**How it showed.** During an outage of the log, a wallet subscribed to two hashes, of which the log had never got one. The subscription ended with an error, and the wallet never heard that the other became final.

**Cause.** Any first lookup that failed ended the subscription.

**Fix.** A lookup that finds the log away, or the node busy, is made again in the background while changes go on.

**Tests.** `an_outage_of_the_log_does_not_end_a_subscription_to_a_hash_that_the_node_lacks`.

**Cost.** A subscriber hears nothing of such a hash until the node can tell.
