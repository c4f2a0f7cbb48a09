# ethers' signers lost their deadlines

- **Topic:** Wallets

**Found by** a model that tested the client packages. The third case was found by reading, during the fix.

**How it showed.** `withDeadlines` added nothing to what a `NonceManager` sent, nor after `connect`. Given a `Transaction` object, it dropped every field.

**Cause.** It changed only `populateTransaction` of the one object, and copied the request with a spread, which skips getters.

**Fix.** It changes `sendTransaction` and `connect` too, and copies with ethers' own `copyRequest`.

**Test.** "ethers' entries outlast a `NonceManager` and a change of provider" in `tests/clients/deadlines.test.ts`.
