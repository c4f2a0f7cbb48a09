# A token's end was acknowledged before the archive had it

- **Topic:** The archive and history
- **Overturned by:** [each-bank-rejoins](../each-bank-rejoins.md), which ends what stayed open

**Found by** the model that made [a review read the lost history](reopening-without-a-record.md).

**How it showed.** When a bank was told that its token had been replaced, no piece in the archive had that entry yet. After a disaster at that moment the review would find nothing, and the old token would work at `reopen`.

**The cause.** The leader uploads every two seconds, and no answer waited for that.

**The fix.** A change of tokens has the leader upload at once, and its answer waits for that round. A repeat waits for the next usual round, since repeats are not rationed.

**What stays open.** If the archive is away or slow, the answer comes after 3 s at most, and a restore can still revive the token. Refusing the change would keep a leaked token alive through every outage of the archive. Withholding the answer would protect nobody, since the change has applied.
After such a loss, the restored state and the archive are the same whether or not the token was replaced, so no review can tell. It could only end every token, which the officers can already do bank by bank.

**The tests.** `the_archive_has_a_tokens_replacement_by_the_time_that_it_is_acknowledged`. `a_restore_revives_no_token_that_was_replaced_while_the_archive_was_away` is expected to fail.
The two tests `banks_can_tell_what_forcing_…_lost` had rested on the bug: they paid with the leaked token after `reopen`. Another bank now makes that allocation, and every replica must end the token.

**The cost.** One more call between replicas, `AwaitUpload`. Each change of tokens adds a piece to the archive, and takes one upload longer. Under a leader of release 0.4.0 it is not uploaded early, and can wait the whole 3 s.
