# A `pending` read missed a call that had just been deferred

- **Topic:** Wallets

**Found by** a model that recorded clients during upgrades. Release 0.4.0 has it too.

**How it showed.** As a pause of the builder ended, `eth_getBalance(…, "pending")` lacked an accepted heavy payment, with no error and no stale mark, in 3 of 8 rounds.

**Cause.** A read asks the driver twice: whether anything is deferred, and then for the state. At the first question the call still waited for Harrowgate. At the second it was deferred, and nothing waited any more, so neither answer showed the gap.

**Fix.** The wait and the read are one function, which does both again if execution went on between them. Balances, nonces, storage, calls and estimates all use it.

**Test.** `no_unmarked_read_lacks_a_transaction_that_is_deferred_as_a_stall_ends`. A first form had 48 readers race the end of the stall, and failed in only 2 of 6 runs. Keeping the workers busy between the two questions made that 4 of 4.

**Cost.** A read during which a stall ends is made twice.
