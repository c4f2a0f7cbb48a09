# A blocked sender's refusal could not be traced or simulated

- **Topic:** Wallets

**Found by** a model that compared traces with the state from outside.

**How it showed.** The trace of such a refusal at a later nonce failed as if the node had diverged, and at the next nonce it showed calls that never ran. One such call failed a whole validated simulation, as a bad parameter.

**Cause.** `wallet_blocked` has two sources. A blocked payee is found by running the transaction, and a blocked sender before that. Both readers knew only the first.

**Fix.** A trace looks whether the sender was blocked, and then runs nothing. A simulation takes any refusal as its call's result.

**Test.** `a_blocked_senders_refusals_are_traced_as_never_run` and `a_blocked_sender_fails_only_its_own_call_of_a_simulation`.

**What it costs.** Nothing.
