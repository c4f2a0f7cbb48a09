# web3.py estimated on a state that lacked the sender's last transactions

- **Topic:** Wallets

**Found by** a new test of stock clients, which deploys a contract and at once calls it.

**How it showed.** With viem and ethers the call worked. With web3.py it had too little gas, and stored nothing.

**Cause.** web3.py passes `latest` to `eth_estimateGas` unless told otherwise. Here that is the last final block, in which the contract did not exist yet, so the estimate was that of a plain payment.

**Fix.** For an estimate or an access list, `latest` means `pending`. `finalized`, `safe`, a number and a hash still name a committed block.

**Test.** `tests/clients/effects.test.ts`.

**Cost.** An estimate at `latest` now waits for deferred transactions, and fails at a node that cannot reach the log, as one with no tag does.
