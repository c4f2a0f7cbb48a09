# A bank that was its own wallet could not rejoin

- **Topic:** Wallets

**Found by** a model that tested private chains.

**How it showed.** A bank had registered its own address, or two banks had registered each other's. After a restore, `kestrel access rejoin` failed for good with "this sender's bank has yet to rejoin", so none of their wallets could send.

**Cause.** Only an officer's calls of the contract of rights were exempt from the state of the sender's own bank.

**Fix.** A bank's calls of that contract are exempt too. So no rival that has registered a bank's address can keep it from suspending its wallets either.

**Test.** `a_bank_that_is_its_own_wallet_can_send_its_rejoining_and_nothing_else`.

**Cost.** None.
