# A restore dropped the blocking of a former account for fees

- **Topic:** Restores and recoveries

**Found by** two models that tested from outside, one the officers' commands and one the operator's tools.

**How it showed.** The key of the account for fees leaked, so the officers redirected the fees and blocked it. After a restore every other wallet was blocked again, nothing named this one, and the thief emptied it.

**Cause.** In the restored state it got the fees again, and that account cannot be blocked. The error was discarded.

**Fix,** in protocol version 5. Harrowgate notes the wallet, and `reopen` names it and fails until it is blocked. Redirecting the fees by itself was dropped, since a restore may be meant to undo just that.

**Test.** `the_blocking_of_a_former_account_for_fees_is_not_dropped`.

**What it costs.** Officers who do want that account back must redirect the fees and block it first, and undo both after the review.
