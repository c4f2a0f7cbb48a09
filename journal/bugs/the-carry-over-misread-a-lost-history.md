# The carry-over misread a lost history

- **Topic:** Wallets

**Found by** a model that tested restores from outside, which was the first to try this code. It showed six bugs, with one cause: the search took each lost command at its face.

| How it showed | The fix |
| --- | --- |
| A blocking of the zero address had been refused. After a restore `reopen` demanded it, so Harrowgate stayed closed for good. The previous fix had caused this. | A blocking does not count if that wallet could not have been blocked. |
| A takeover that the approver had cancelled ended the bank's token. So did a rotation that was refused. | A takeover counts only if an approval follows that could be its own, and a rotation not if somebody has its new token. |
| An unblocking that got `command_expired` freed the wallet. | A lifting does not count if its ID was old enough to have expired. |
| The operator removed the first lost history, and restored the same backup again. A leaked token, a frozen bank and a blocked wallet were free. | What another history carried over counts too. |
| Two banks were admitted again in another order, and the wrong one was frozen. | A bank's number from another history is not applied to a bank that was admitted in a review. |
| Redoing an admission installed a token that the lost history had replaced. | Every ended token is retired, even if nobody has it now. |

A model that then tried to break these fixes found two more forms: a token that the officers had replaced for a bank of the lost history, and a refused blocking of a new account for fees.
The first has a fix, which `a_token_that_the_officers_replaced_for_a_bank_of_the_lost_history_stays_ended` shows. For the second we took an approval that came straight after a request to be its own.
The next model showed that this freed a wallet whose blocking had been confirmed, so we undid it, and `a_refused_blocking_of_a_new_account_for_fees_counts_for_nothing` is expected to fail.
That model also revived tokens by redoing a takeover, a read-only token, or an admission before the archive was back. Those are open. Guessing results will never be exact: the archive should have the acts with their results.

Replaying the lost entries would give exact results. We did not, since it needs the whole ledger in memory a second time, and stops at the first lost piece.

**The tests** are `commands_that_were_refused_or_cancelled_count_for_nothing`, `a_second_restore_takes_what_the_first_carried_over` and `a_token_that_only_the_lost_history_had_and_replaced_cannot_be_installed_again`.
The wrong bank has `a_freeze_is_not_carried_over_to_a_bank_that_was_admitted_again`.

**What is left.** A cancelled takeover still ends the token if some other request was approved later in the same entries, which errs on the safe side. The operator must freeze again a bank that it admits again.

**The cost** is none that we know of.
