# viem called a refused payment a success

**Found by** a model that tested fronts and stock clients from outside.

**How it showed.** Two accepted transactions shared a nonce, and viem's wait for the loser returned the winner's receipt, in about 1 of 100 pairs.

**Cause.** The loser can be refused a block after the winner is final. Its receipt was `null` meanwhile, and viem then searches the head for the same sender and nonce.

**Fix.** That receipt is an error, and the call is held for the refusal. The code is -32005, since viem retries that and not -32002. A node also reads the log to its end before it gives `null` for an unknown hash, which might be such a loser.

**Cost.** Such a call, and its batch, waits for up to 8 s at the node's own URL. A receipt of an unknown hash costs a shared call to the log, and gets -32002 while the log is away.

**Tests.** `a_receipt_is_never_null_once_another_transaction_has_finally_spent_its_nonce`.
