# The payout example called a settled withdrawal failed

- **Topic:** Wallets

**Found by** a model that tested the example, on real processes.

**How it showed.** A user who had lost the file added the same rows to a new one. The gateway reverted a withdrawal that had settled, so its row said `failed`. The README says to add such a row under a new ID, and the bank was then paid twice.

**Cause.** The worker never asked why a withdrawal had reverted.

**Fix.** It looks the withdrawal's ID up. If that has settled with the same terms, the row is `paid`, with the reason `already_settled`. With other terms it is `failed`, for that reason.

**Test.** `test_a_withdrawal_that_a_lost_file_has_made_is_not_called_failed` in `tests/payout`.
