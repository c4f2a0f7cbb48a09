# A node that was cut off rejected sends by old rules

- **Topic:** Wallets
- **Overturned by:** [a-batch-is-judged-in-order](../a-batch-is-judged-in-order.md)

**Found by** a model that tested the core from outside.

**How it showed.** One rpc node lost Harrowgate. The operator then unblocked a wallet, lowered the price and raised two limits. That node went on answering valid sends with -32003 `wallet_blocked`, `underpriced`, `gas_cap` and `oversized`. The same bytes were finalized through another node.

**Cause.** The rules came from the node's own tip. A rejection was confirmed against the log, but against Harrowgate's head only for `nonce_pending`.

**Fix.** To confirm one of those four reasons, a node checks that it has Harrowgate's head, and then applies the rules again. The second part is needed because the check itself can bring the missing blocks, and because a front applies rules that it has only heard of. If the check fails or no rule is broken any more, the send is in doubt, and a front puts it to another node.
Rejections for funds, a quota or a price floor now follow the check that `nonce_pending` had, which fails only at a node that knows that it is behind.

**Test.** `a_node_that_has_lost_harrowgate_rejects_nothing_by_a_rule_that_has_been_lifted`.

**What it costs.** While Harrowgate is away for everybody, a send that does break one of the four rules is in doubt too, since no node can be sure that it has the last block. Each such rejection waits for a check of the head, beside its wait for the log.
