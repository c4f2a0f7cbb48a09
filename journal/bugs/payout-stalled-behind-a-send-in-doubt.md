# A payout worker stalled behind a node that had lost Harrowgate

- **Topic:** Wallets

**Found by** a model that tested the clients from outside, behind a round-robin balancer.

**How it showed.** With one of two rpc nodes cut off from Harrowgate, a lone worker paid 7 of 200 payments and then nothing, with an empty log. Nothing was paid twice.

**Cause.** Reads were repeated until they met the healthy node, so the send that followed always met the other one. It said `in doubt`, which the worker left for its next step, where the same happened.

**Fix.** A send in doubt is repeated at once, like any call that a node cannot answer, and so meets the balancer's next node.

**Test.** `test_a_send_in_doubt_goes_to_the_balancers_next_node_at_once`.

**Cost.** While the log is away, a step makes each send eight times.
