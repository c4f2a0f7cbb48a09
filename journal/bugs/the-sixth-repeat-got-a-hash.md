# The sixth repeat of a payment got a hash

- **Topic:** Wallets

**Found by** a model that tested the release's admitted limits on real processes.

**How it showed.** A payer with a stale nonce signed one payment every second. The sixth repeat got the hash, although nothing more was paid. And a loop that resent 66,000 transactions until each got its hash never ended.

**Cause.** So that such loops would end, a node counted each client's resends of a final transaction, and gave the hash at the sixth. It cannot tell those from equal payments, and its table of counts was bounded.

**Fix.** The count is deleted. A repeat always gets `already known`. The independent check now allows one hash for any bytes, with no exception.

**Cost.** A loop that resends until it gets the hash never ends, at any size. It must stop at `already known`.

**Tests.** `no_number_of_repeats_gets_a_final_payment_a_second_hash`.
