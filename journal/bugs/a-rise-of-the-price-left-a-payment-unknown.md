# A rise of the price left a payment unknown for good

- **Topic:** Wallets

**Found by** a model that tested the client packages, on real processes.

**How it showed.** Payers were at work when the operator raised the minimum price. For 1, 7 and 1 of 480 payments, `pay` then said `unknown` at every call, even after the attempt's `acceptBefore`, and after its nonce was spent.

**Cause.** The node checked the amendable rules first, and so answered `underpriced`, `gas_cap` or `oversized` for ever. The operator can lift those rules, so a client may not give a payment up on them.

**Fix.** Where one of those rules rejects a send, the node gives `expired` or `nonce_too_low` if either applies. It still rules out an accepted copy first. Only sends that were rejected anyway pay for the extra look.

**Test.** `amending::amended_limits_turn_away_new_sends_but_never_the_resend_of_a_payment`, for each of the three rules.
