# A payer needed the archive to start

- **Topic:** Wallets

**Found by** reading, when stores were tied to their chain.

**How it showed.** A `Payer` read block 0 for the chain's genesis. On an old chain only the archive has that block, so while that was away a new payer said `unknown`.

**Fix.** `kestrel_checkHead` gives the genesis, which every node knows. The packages read block 0 only at a node of an earlier release.

**Test.** "a store opens while block 0 is out of reach" in `tests/clients/stores.test.ts`. A proxy there fails the read, as a node would.
