# A node that was cut off gave old answers

- **Topic:** Wallets
- **Overturned by:** The fix: [no-read-on-a-guess](../no-read-on-a-guess.md)

**Found by** a model that read the promises against the code, and one that tested wallets from outside.

**How it showed.** An rpc node that alone had lost Harrowgate stayed ready, and gave old nonces and `null` receipts for as long as the cut lasted. The replies had `Kestrel-Stale`, which stock clients ignore, and
WebSocket replies had nothing. A node that had lost the log gave an unmarked `null` from `eth_getTransactionByHash` for an accepted transaction.

**Cause.** A node could not tell its own loss of Harrowgate from an outage, in which every node must go on answering. It answered from its last head even when it knew that it was behind.
The search for a transaction threw away its failure to read the log.

**Fix.** A node that has not heard Harrowgate for 1 s asks up to three other rpc nodes for their heads. Only one that hears Harrowgate names its head, so an outage fails nobody. A node that learns of a higher head
so, or that fails `/ready` for any reason, answers -32002 where it would have answered stale. The search fails with -32002 too.

**Rejected.** Failing every stale read would stop stock clients from sending while Harrowgate is away, since they read a block and a nonce first. The first version counted any peer's head, with which a node that had missed
the last commit before an outage would have been unready for all of it.

**Tests.** `cut_off` in `crates/rpc/tests/node`. Two tests asserted the old behaviour, and now assert the new: `a_node_that_has_not_read_the_log_denies_nothing`, and the cluster's `an_rpc_node_that_is_cut_off_is_not_ready_unless_every_one_has_lost_harrowgate`.

**Cost.** A node that is behind or cut off no longer answers reads of old blocks either. The only rpc node of a deployment could not tell [until it asked the builders too](the-only-rpc-node-was-cut-off.md).
