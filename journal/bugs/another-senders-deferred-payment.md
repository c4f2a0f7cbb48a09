# The pending state left out another sender's deferred payment

- **Topic:** Wallets

**Found by** a model that reviewed [the first fix](pending-reads-and-deferred-transactions.md).

**How it showed.** A wallet sent a heavy transaction and then a payment. The payee's `pending` balance lacked the payment until the next cut, with no error or mark. So did a contract's storage after a call.

**Cause.** A read waited only for the account's own deferred transactions, and for those that give it code.

**Fix.** A `pending` balance, slot, code or call waits until no transaction that was accepted before it is deferred, and otherwise fails with -32002. Nonces and estimates wait no longer than before,
since the transaction that they prepare overtakes other senders' deferred ones.

**Rejected.** Waiting only for transactions that name the account misses whatever a contract pays or writes. A stale mark is ignored by stock clients.

**Tests.** `the_pending_state_counts_another_senders_deferred_payment_and_call`. Another test asserted that a bystander's balance does not wait, and now asserts that of its nonce and its estimate.

**Cost.** Those reads ask the driver one more question, which concurrent reads share. While anything is deferred they wait for a cut, and a flood of heavy transactions can make them fail. Reads at `latest` are as before.
