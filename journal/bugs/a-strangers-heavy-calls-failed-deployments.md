# A stranger's heavy calls failed Hardhat Ignition's simulation

- **Topic:** Wallets

**Found by** a model that read [an earlier fix](another-senders-deferred-payment.md).

**How it showed.** A `pending` call waited for every sender's deferred transactions, and failed with -32002 if one stayed deferred for two blocks. By their sources, viem, ethers and web3.py make no such call
to send a transaction, and no `pending` read of code either. Hardhat Ignition makes one before each transaction. That was read in its source, and the same call failed in a test.

**Cause.** Such a call tries a transaction that is about to be sent, which overtakes other senders' deferred ones. It was treated as a read of the whole pending state.

**Fix.** A call that names a `nonce`, as Ignition's does, waits for what an estimate waits for.

**Rejected.** Treating every call so would leave a deferred payment out of a token's `pending` balance.

**Test.** `a_call_that_tries_a_transaction_waits_only_for_its_own_senders_deferred_ones`.

**Cost.** None. Other `pending` calls, balances, slots and code still wait, and can still fail with -32002 behind a stranger's backlog.
