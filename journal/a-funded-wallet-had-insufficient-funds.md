# A wallet that had just been funded was told that it had no funds

**Found by** a model that tested wallets from outside, as a lead.

**How it showed.** While the hold list was over 1 s late, as when the ledger's syncs are slow, an estimate from a wallet whose funds had been accepted failed with `insufficient funds`.

**Cause.** After 1 s, a `pending` read runs on the state as far as it has been judged, and is marked stale. Stock clients ignore that mark, and take the error for final. A revert could be false in the same way.

**Fix.** A call or an estimate that fails on such a state waits up to 5 s for the hold list, and runs again. If the state is still partial, the answer is -32002. One that succeeds is answered as before, so that wallets can send while Harrowgate is away.

**Test.** `a_wallet_whose_funds_wait_for_the_hold_list_is_not_told_that_it_has_none`.

**Cost.** While accepted transactions wait for Harrowgate, a true revert is -32002 too.
