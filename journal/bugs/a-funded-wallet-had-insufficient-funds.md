# A wallet that had just been funded was told that it had no funds

- **Topic:** Wallets

**Found by** a model that tested wallets from outside, as a lead.

**How it showed.** While the hold list was over 1 s late, as when the ledger's syncs are slow, an estimate from a wallet whose funds had been accepted failed with `insufficient funds`.

**Cause.** After 1 s, a `pending` read runs on the state as far as it has been judged, and is marked stale. Stock clients ignore that mark, and take the error for final. A revert could be false in the same way.

**Fix.** A call or an estimate that fails on such a state waits up to 5 s for the hold list, and runs again. If the state is still partial, the answer is -32002. One that succeeds was answered as before, so that wallets can send while Harrowgate is away.

**It was not enough.** A model that tried to break this found three faults. In an outage, viem's `approve(0)` and `approve(9)` gave the second 28,728 gas in place of 45,828, so it ran out of gas, as on release 0.2.0.
A cut alone made the state count as partial, so an idle chain gave -32002 for true reverts. And an access list still reported a revert from the partial state.
Now an estimate that runs code also waits for its sender's own transactions, only a waiting transaction makes the state partial, and access lists follow the same rule.
Padding such estimates was rejected, since no margin is enough for every contract.

**Tests.** `a_wallet_whose_funds_wait_for_the_hold_list_is_not_told_that_it_has_none`, and `without_the_hold_list_only_what_accepted_transactions_can_change_is_in_doubt`.

**Cost.** While accepted transactions wait for Harrowgate, a true revert is -32002 too. A wallet with such a transaction of its own must name the gas for a further call of a contract, or wait. Payments, withdrawals and claims are estimated as before.
