# viem called a refused payment a success

- **Topic:** Wallets

**Found by** a model that tested fronts and stock clients from outside.

**How it showed.** Two accepted transactions shared a nonce, and viem's wait for the loser returned the winner's receipt, in about 1 of 100 pairs.

**Cause.** The loser can be refused a block after the winner is final. Its receipt was `null` meanwhile, and viem then searches the head for the same sender and nonce.

**Fix.** That receipt is an error, and the call is held for the refusal. The code is -32005, since viem retries that and not -32002. A node also reads the log to its end before it gives `null` for an unknown hash, which might be such a loser.

**Cost.** Such a call, and its batch, waits for up to 8 s at the node's own URL. A receipt of an unknown hash costs a shared call to the log, and gets -32002 while the log is away.

**Tests.** `a_receipt_is_never_null_once_another_transaction_has_finally_spent_its_nonce`.

## A true `null` was not enough

A model that tested stock clients behind a balancer saw viem call 3 of 40 refused withdrawals a success, with every node healthy and one node's link to its clients slow by 600 ms.
viem lets equal calls share one request. So the handler of a new head joined a call whose `null` had been true just before that head, searched the head, and found the rival.

| Option | Verdict |
| --- | --- |
| No `null` for any transaction that has a rival | The winner has one too, and it is the retry that the manual advises. Its wait would end with an error in any stall of 32 s. |
| No `null` for the loser, to any client | ethers and web3.py do not repeat the call, so they would throw whenever a proof outlasts the hold of 8 s. Neither has the race. |
| **No `null` for the loser, to requests that look like viem's** | Chosen. The loser is one that is being refused beside a rival, or whose nonce a block in flight has spent. |

The client package turns viem's sharing off, which ends the race for any delay. Without it, the last `null` is about a proof older than the rival's commit, so a reply that takes longer than a proof can still mislead viem. It gives up on a reply after 10 s, and a real proof takes longer than that.

**Tests.** `viem_gets_no_null_receipt_while_a_rival_for_the_nonce_may_commit`, and `tests/clients/sharing.test.ts`.
