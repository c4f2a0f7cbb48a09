# A front ended a subscription that it could have moved

- **Topic:** Wallets

**Found by** [the independent check](../independent-check-of-release-0-6.md), in 7 of 144 subscriptions whose rpc node had failed.

**Cause.** The front tried once to resume, and gave up if the other node was behind or full at that moment. The test shows this cause. We did not have the logs to prove that it was that of all seven.

**Fix.** It tries twice a second, for 10 s and at least four times. It still gives up at once after a recovery, or if it reaches no rpc node.

**Test.** `a_subscription_moves_to_a_node_that_turns_it_away_at_first` in `crates/rpc/tests/node`.

**Cost.** A subscription that no node can serve ends 10 s later.
