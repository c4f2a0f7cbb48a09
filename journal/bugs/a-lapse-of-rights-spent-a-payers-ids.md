# A lapse of rights spent a `Payer`'s IDs

- **Topic:** Wallets

**Found by** a model that tested private chains, on real processes.

**How it showed.** Between a restore and `access renew`, each payment of a token was saved as `not paid: forbidden`, and stayed so after the renewal.

**Cause.** The `Payer` took a forbidden estimate for a fault of the payment. It is one of the caller's rights, which may change.

**Fix.** It is `unknown`, at once and with that cause, and nothing is saved.

**Test.** "a call that a private chain forbids for now spends no ID" in `tests/clients/paying.test.ts`.
