# A payment timed out while it waited for its place

- **Topic:** Wallets

**Found by** a model that tested the core from outside. [The first fix for the order](a-rebuilt-block-reordered-senders.md) had caused it.

**How it showed.** A payment waited 29 s for a heavy retry of a denied nonce, and ran. In the rebuild the denial was lifted, and the payment ended with `deferred_too_long`.

**Cause.** The first time it had been spared because its gap was filled. The second time it had no gap, and waited only for its old place, which spared nothing.

**Fix.** A transaction that has a place does not time out. The order's own end bounds that wait.

**Test.** `a_payment_does_not_time_out_while_it_waits_for_its_place`.

**What it costs.** While such a transaction is overdue, others time out only at a cut.
A false order can now hold one back until the time that Harrowgate lets an order reach, where it used to time out.
The test of false orders gave them no such end, and failed. It now gives them Harrowgate's, counted from the end of the log, as a second reader advised.
