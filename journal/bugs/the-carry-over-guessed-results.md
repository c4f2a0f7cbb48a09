# The carry-over guessed the results of lost acts

- **Topic:** Restores and recoveries

**Found by** three models in a row that tested restores from outside. [An earlier entry](the-carry-over-misread-a-lost-history.md) has the patches that failed, one of which freed a blocked wallet.

**How it showed.**

- After a restore, redoing a takeover, an admission or a read-only token installed a token that the lost history had later ended.
- A bank that had been admitted and frozen after the backup was not frozen when it was admitted again.
- A blocking that had been refused took effect.

**The cause.** Archived entries have commands and no results. The search had a second, partial copy of the rules, which could not know a request's ID, a new bank's number, or most refusals.

**The fix.** That copy is deleted. The leader applies the lost entries to their own snapshot with the real machine, as a restore from the archive does, and reads the resulting tables.
The copy is on disk, which answers most of our earlier objection that a replay needs the ledger in memory twice. There is no replay if the entries have no act that the restored ledger lacks.

- Every token that the lost history had retired is retired here, whoever has it.
- Freezes and blockings come from its record of acts. One history lifts another's only if it is newer and its lifting also has the later time.
- A freeze names its bank by name. If there is no such bank, a row waits for its admission. That is a new rule of protocol version 5.

A replay stops at a gap. Past it, nothing is judged: every restriction counts, no lifting does, and every token that a command or an unanswered request could replace or install ends. What lay in the gap itself stays unknown, so `reopen` still needs `--without-archive`.

Archiving the acts with their results would be cheaper to read. We did not, since the archives of 0.4.0 lack them, so the guessing would have had to stay.

**The tests** are `redoing_a_lost_act_installs_no_token_that_was_later_replaced_or_removed`, `past_a_lost_piece_no_token_is_installed_again_and_no_restriction_is_lifted`,
`a_bank_that_was_admitted_and_frozen_after_the_backup_is_frozen_when_it_is_admitted_again` and `a_refused_blocking_of_a_new_account_for_fees_counts_for_nothing`.
`commands_that_were_refused_or_cancelled_count_for_nothing` had required a guess: that a wallet be blocked again though its unblocking had succeeded. It now requires that wallet to be free, and another to be blocked.

**The cost.** A review that lost an act reads the snapshot and its entries twice, and replays them once, so it can take about as long again as a restore from the archive. While there is a gap, each retry repeats that.
The leader needs disk for the copy, and memory for its open allocations and a 64 MiB cache. None of this was measured on a large ledger. Past a gap, a party loses its newest token too.
