# A trace lacked a delegation's refund

- **Topic:** Wallets

**Found by** a model that read geth's tracer against ours.

**How it showed.** A transaction was refunded 12,500 gas for an EIP-7702 authorization, and its steps showed none.

**Cause.** geth adds that refund before the first step. revm adds it after the last, and tells no inspector.

**Fix.** At the first frame, the tracer counts the changes of code in revm's journal, which by then are just the authorizations that took effect. So it repeats none of their checks.

**Test.** `the_first_step_has_the_refund_for_each_authority_that_existed`.
