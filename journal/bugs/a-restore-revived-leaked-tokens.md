# A restore revived leaked tokens

- **Topic:** Restores and recoveries

**Found by** a model that tested restores of release 0.4.0 from outside.

**How it showed.** A bank replaced a leaked token after a backup. It could not do so again during the review, and at `reopen` the thief took its cash.
The operator's leaked token worked during the review itself. The thief replaced it, redirected fees, and closed a day 13 days ahead.

**The cause.** The review trusted the officers' tokens, though they came from the same old state as the banks'. And nothing read the lost history, though the archive had it.

**The fix.**

- During a review a token alone only restricts. An officer's other writes need a signature by the operator's certificate, which the command line adds. The API checks it, so this works under protocol version 4 too.
- A bank's rotation ends its token, and becomes a request for the approver.
- Under version 5 the leader reads the other histories in the archive, and redoes their ended tokens, freezes and blockings. `reopen` waits for that.
- `operator reclaim-token` gives the operator a token by its certificate.

Installing the lost history's new tokens was considered. But one reason to go back to a backup is that a thief has replaced a token, so only restrictions are carried over.

With no record of the lost history, the restored state is the same whether or not the token was replaced, so no system could tell. The bank has to end the token during the review.

**The tests** are in `crates/ledger/tests/ledger/reviewing.rs`, and `tokens_banks_and_wallets_that_the_archive_shows_shut_out_stay_so`.

**The cost.** A review lasts at least as long as it takes to read one snapshot of the ledger and the entries after it. That was not measured on a large ledger.
A party whose token has ended needs the officers to install another. Entries hold no results, so a takeover that was asked for and never approved can end a token too.
