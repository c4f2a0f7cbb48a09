# Read-only tokens multiplied a bank's subscriptions

- **Topic:** Banks

**Found by** a model that tested the stated limits from outside.

**How it showed.** A bank with 256 subscriptions at a replica opened more with a read-only token.

**The cause.** The limit was counted by token.

**The fix.** It is counted by party.

**The tests.** `a_partys_tokens_share_its_subscriptions_at_a_replica`.

**The cost.** The holder of a read-only token can use up its own party's subscriptions, until the party removes that token.
