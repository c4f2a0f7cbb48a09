# A payment that a Python wallet had built ignored `with_deadline`

- **Topic:** Wallets

**Found by** a model that tested the client packages, on real processes, before any release had the bug.

**How it showed.** `with_deadline(function.build_transaction(), 2)` was sent after 6 s, and was paid. Bytes that were meant for an hour expired after 60 s.

**Cause.** `build_transaction` had [just begun](a-wallet-left-the-id-out.md) to add an ID and 60 s, and `with_deadline` kept any limit that was there. By the same rule, two payments that were made from one built transaction would have shared an ID.

**Fix.** The entries that `build_transaction` adds have a class of their own, and `with_deadline` and the wallet's sends replace those. An entry of the caller's still stays. Letting a given time replace every limit would have been shorter, but would have left the shared ID.
A transaction that has been through JSON loses the class, so its entries then count as the caller's.

**Test.** `tests/clients/web3_building.py`, which `paying.test.ts` runs.
