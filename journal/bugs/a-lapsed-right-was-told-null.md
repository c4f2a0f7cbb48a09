# A bank whose right had lapsed was told that final payments do not exist

- **Topic:** Wallets

**Found by** a model that tested private chains.

**How it showed.** After a restore, a bank got `null` for its wallets' final payments and settled withdrawals, though they had survived. That is just when the manual says to look them up, and to send again whatever is `null`.

**Cause.** A node answers `null` for any transaction that the caller does not see, so that nobody learns that it exists. Every right lapses in a restore.

**Fix.** A bank or an auditor whose right awaits its renewal gets `forbidden` for every transaction and withdrawal but its own, whether or not there is one. An error for its own wallets' alone would have told a bank that the lost history had revoked which hashes exist.

**Test.** `a_right_that_awaits_renewal_gets_no_null_for_a_payment_that_it_would_see`.

**Cost.** Until then such a caller cannot learn that a send of its own was never accepted. A bank that has released a wallet still gets `null` for that wallet's payments.
