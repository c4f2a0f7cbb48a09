# A copied store paid twice behind its own refusal

- **Topic:** Wallets

**Found by** a model that tested the last fix of failovers, on real processes. The search then found wrong verdicts too.

**How it showed.** The old payer's send of the rent, at nonce 0, was delayed. The copy's payer signed another payment at 0 and the rent at 1. That other payment expired, so the delayed send took nonce 0, and the rent was paid twice. A copy could also say `not paid` of a payment that such a send then made.

**Cause.** The check took an unseen attempt at the next nonce to be harmless. That holds only if the payment which takes the nonce becomes final.

**Fix.** [One rule](../a-payer-that-may-be-on-a-copy.md) replaces the check of the last nonce and the wait of 90 s. That entry has the other cases that it ends, and its cost.

**Tests.** `tests/clients/failovers.test.ts`, whose search failed 19 of 1,000 seeds on the old package, and "a new payer says `not paid` only once no unseen attempt can pay" in `stores.test.ts`.
`a_gap_is_open_until_it_is_final_and_no_later_refusal_repeats_its_name` has the node's part.
