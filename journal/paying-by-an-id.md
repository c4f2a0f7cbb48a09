# Paying by the caller's ID

The client packages made one signed transaction safe to repeat. A payment provider still had to save the bytes, resume after a crash, and know when to sign again. The payout example takes 925 lines for that and its books.

| Design | Why it lost, or won |
| --- | --- |
| The payout example's: bind each payment to a nonce, and fill the gap that a refusal leaves | It signs 64 payments for each round trip. But the store must own the wallet's nonces, and needs transactions. |
| No store: derive the ID in the access list from the caller's, and search the chain after a crash | A search cannot see an attempt that is still on its way, and needs the index of wallets. |
| **One live attempt at a time, and the node gives each nonce** | Chosen. A new attempt is signed only when the last can never run, so it may take any nonce. The store needs only "add unless present". |

Only the last was built. It costs two round trips and two syncs for each payment, one payment at a time for a wallet, so the payout example stays for high rates. Its rate was not measured.

Two things were not in the first sketch:

- **The verdict is saved too.** Without that, an attempt that was reported as `expired` could later be rejected as `nonce_too_low`, which is a reason to sign again. An ID that was "not paid" would then pay.
- **Every attempt counts as resumed.** Another process may be sending the same saved bytes, so a rejection that may not last, such as `insufficient_funds`, settles nothing even for the process that signed them. Its `acceptBefore` ends that doubt after a minute.

The store's folder must exist, since making it would turn a failed mount into a second run of every payment.
