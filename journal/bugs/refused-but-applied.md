# A command that had applied was told that it changed nothing

- **Topic:** Banks

**Found by** a model that tested replication and the ledger from outside.

**How it showed.** A follower passed commands on, the leader applied them, and its reply was lost. Up to 32 of 100 then got `command_expired`, though each had made its allocation. The same happened with `closed_for_review` after a forced recovery.

**Cause.** `submit` tries again by itself after an attempt in doubt, and returned only the last reply. Some refusals come before the look for an earlier result, or after it has been forgotten.

**Fix.** `submit_noting_doubt` says whether such an attempt came before. If so, a refusal that leaves no record becomes -32010. Those are `command_expired`, `closed_for_review` and `unauthenticated`.

**Test.** `tokens::a_write_whose_first_reply_was_lost_is_not_told_that_it_changed_nothing`. It uses a recovery, since an expiry takes over two minutes and is a race.

**Cost.** The client sends such a command once more.
