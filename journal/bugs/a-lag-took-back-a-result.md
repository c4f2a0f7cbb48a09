# A lag took back the result of a transaction that had waited

- **Topic:** Wallets

**Found by** a model that checked a record of clients' calls against the promises.

**How it showed.** A subscriber heard `accepted` with a result, and then without, although no block was lost.

**Cause.** A node that lags starts its pending block again. It dropped a result once execution had passed the place where the transaction was accepted. One that had waited for a nonce lies before the block, so it was dropped at once.

**Fix.** Results stand until execution rests, or gets further than it has ever been.

**Cost.** After a real loss, a result is taken back when the rebuild has caught up, and not as it passes.

**Tests.** `a_node_that_lags_takes_back_no_result_of_a_transaction_that_had_waited`. Its first draft passed without the fix, since the node had read the whole of the next block and derived it in the same turn.
