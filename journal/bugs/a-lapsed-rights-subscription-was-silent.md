# After a restore, a bank's subscription to hashes dropped final outcomes in silence

- **Topic:** Wallets

**Found by** a model that tested the clients, after [the fix for calls](a-lapsed-right-was-told-null.md).

**How it showed.** A bank subscribed again after a restore, as the manual says. It heard nothing of a payment that was final, even once its right had been renewed. In the same lapse an auditor got blocks with no transactions, and no error.

**Cause.** Only calls asked whether the caller's right had lapsed. A subscription dropped whatever its caller did not see, and a block was redacted as for any wallet.

**Fix.** Both get `forbidden` until the renewal. The `latest` block is still given, since an auditor may also be an officer, whose wallet reads its price there.

**Test.** `a_right_that_awaits_renewal_gets_no_null_for_a_payment_that_it_would_see`.

**Cost.** Meanwhile a bank can follow its own transactions only by their sender, or by calls.
