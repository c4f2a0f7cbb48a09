# `firstNonce` passed a copy with half a payment

- **Topic:** Wallets

**Found by** a model that tested the client packages, on real processes.

**How it showed.** A copy of the store that lacked just its last two writes passed the check, and the last ID was paid again.

**Cause.** An attempt's hash is saved under its nonce before the attempt itself, and the check trusted that record alone.

**Fix.** The nonce's record names the attempt's key, which must hold that hash. Writing the two in the other order would let a second process send an attempt whose nonce has no record.

**Test.** "a copy that has a payment's nonce and not its attempt pays nothing" in `tests/clients/stores.test.ts`.
