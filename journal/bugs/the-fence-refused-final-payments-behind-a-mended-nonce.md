# The fence refused final payments behind a nonce that had been mended

- **Topic:** Restores and recoveries

**Found by** a model that tested [the fence on every chain](../a-recovery-refuses-what-it-cannot-prove.md), which had caused it.

**How it showed.** On a chain with no deadlines, a wallet's nonce 0 was refused. It sent nonce 1, which was queued, and then filled nonce 0. All became final. After a forced ledger, nonce 1 and all later ones were refused.

**Cause.** Where blocks have a cut-off, a transaction falls with a refused one before it. The fence gives the second run a cut-off, and so a rule that the first had not had.

**Fix.** That rule passes over what the grant spares. Whatever it had refused in the first run is on the list anyway.

**Test.** `a_final_payment_that_had_waited_behind_a_refusal_runs_again_on_a_chain_with_no_limit`.
