# The payout program failed good payments for good

- **Topic:** Wallets

**Found by** a model that tested wallets from outside, with no fault.

**How it showed.** A file had 1,000 withdrawals on an allocation that was not accepted yet, and 250 good transfers. 79 of the transfers ended as `failed` with `sender_backoff`.

**Cause.** The worker took `sender_backoff` and `sender_quota` for faults of the payment. It also ran up the debt itself, by signing 63 payments again behind each bad row.

**Fix.** Both reasons mean that the same bytes are sent later. If every earlier nonce is final, waiting gains next to nothing, so the worker spends the nonce on a filler, which is always taken and
restores the allowance, and the payment waits for a new nonce. The window shrinks with the number of fillers among the last 64 nonces, down to 4, so that refusals cost no more allowance than paid transactions earn.
Under a price floor the worker signs above the highest price that it has ever used, and not one wei higher each half second.

**Rejected.** Starting from a small window after every refusal would slow the usual file, in which about 1% of rows are bad.

**Tests.** `test_a_wallet_over_its_allowance_…` and `test_after_many_bad_rows_…` in `tests/payout/test_bad_replies.py`. In the case above, all 250 transfers are now paid. `test_under_a_price_floor_…` covers the price floor.

**Cost.** A file with over four bad rows in 64 has fewer payments in flight. Regaining the allowance costs a filler's 21,000 gas.
