# A `Payer` paid a mistyped address

- **Topic:** Wallets

**Found by** a model that tested the client packages, on real processes.

**How it showed.** An address in mixed case with one wrong digit got `paid` from both packages, in 3 of 3 runs, and the coin went to an address that nobody has. Stock viem refused the same address.

**Cause.** Both packages put the address in lower case, to compare a payment's terms with the saved ones, before anything had checked its checksum.

**Fix.** The terms are checked first. An address in one case has no checksum, and passes as it does in the libraries. The npm package also took `0X` for `0x`, and no longer does.

**Test.** "an address with a wrong checksum, and data with no 0x, pay nothing" in `tests/clients/paying.test.ts`, which failed for both packages without the fix.
