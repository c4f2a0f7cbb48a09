# A gateway's key locked wallets out of a private chain

- **Topic:** Wallets

**Found by** a model that tested private chains, on real processes.

**How it showed.** With `Authorization: Bearer KEY` in a connection's `headers`, every call failed as `unauthenticated`.

**Cause.** The node took any bearer for a token, and refused even `eth_chainId`, which a package needs before it can sign one.

**Fix.** A bearer that does not have a token's form is ignored.

**Test.** "a gateway's key in the bearer's header is not taken for a bad token" in `tests/clients/private.test.ts`.
