# A test of resends raced the log

- **Topic:** Wallets

**Found by** a run of the tests on a loaded machine.

**How it showed.** `resends_and_rejections_are_the_same_as_at_an_rpc_node` failed in 2 of 100 runs, with two or three copies of a payment in the log.

**Cause.** The test sent two transactions at once, and waited until the nodes had read only one. A node that has not read a transaction appends its resend, and the log names it a repeat. Every answer was right.

**Fix.** The test waits for both. Its assertions are the same.

**Cost.** None.

**Tests.** That test.
