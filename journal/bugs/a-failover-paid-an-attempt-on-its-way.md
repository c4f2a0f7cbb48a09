# A failover paid again an attempt that was on its way

- **Topic:** Wallets
- **Overturned by:** [a-payer-that-may-be-on-a-copy](../a-payer-that-may-be-on-a-copy.md)

**Found by** a model that tested the client packages on real processes.

**How it showed.** A `Payer` with `firstNonce` had one payment accepted at nonce 0, and the send of a second, at nonce 1, was delayed. The first expired. A payer on an old copy of the store made the second at nonce 0, and the delayed send then made it again.

**Cause.** The check looks only at the transaction before the next nonce, and no node shows an attempt that has yet to arrive. The manual asked the operator to wait 90 s.

**Fix.** An attempt gets its nonce from a fill, so it can be past the next nonce only if a refusal has freed that since. `eth_fillTransaction` now says so, with `refusals`. A payer takes such a nonce only once any earlier payer's attempts are dead, which is `acceptWithinMs` and 30 s after its own first payment.
It need not wait at or above a nonce that it has seen free and never refused, so its own refusals cost nothing.

| Other option | Why not |
| --- | --- |
| Always wait 90 s at the start | Every restart would stop payments for that long. |
| Sign only once the nonce before is final | One payment for each proof |
| Look for the refusal in the store | The copy may lack the refused attempt too. |
| Look in the index of wallets | It has only final blocks, and a nonce is free a proof's time earlier. Some nodes keep no index. |
| Count only from the payer's start | A program that starts anew for each call, with a short timeout, would never pay again. So the first to see a refusal saves the time in the store, under the nonce and `refusals`. |

**Test.** "a copy of the store waits out an unseen attempt behind a refused nonce" in `tests/clients/stores.test.ts`, in both languages.

**Cost.** A payer with `firstNonce` that starts after its wallet's last transaction was refused waits up to 90 s, even on the true store. So does one whose first attempts fall behind another process's refusal.

**What is left,** by reading. A node of an earlier release gives no `refusals`, and a recovery that loses open transactions frees their nonces with no refusal. And if the copy's own attempt fails, an unseen one with the same nonce can still pay after that `not paid`.
