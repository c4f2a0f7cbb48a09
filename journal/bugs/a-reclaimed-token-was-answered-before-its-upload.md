# A reclaimed token was acknowledged before the archive had it

- **Topic:** Restores and recoveries

**Found by** a model that read the changes to the review, and then by the test that was written for it.

**How it showed.** `operator reclaim-token` succeeded while the archive lacked the change, so another restore just then could revive the replaced token.

**Cause.** Only the API's changes of tokens waited for their upload. Adding the wait did not make the test pass, which showed a second cause: the first round after a recovery counted as an upload although it had only begun the new history's snapshot. That held for every change of tokens.

**Fix.** Reclaiming waits too, and a round counts only if the archive can restore what it covers.

**Test.** `the_archive_has_a_reclaimed_token_by_the_time_that_it_is_acknowledged`. Its check now also looks in snapshots, since an entry from before the first one is in no piece.

**Cost.** Until a history's first snapshot is stored, a change of tokens waits for that, for up to 3 s.
