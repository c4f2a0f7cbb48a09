# An outage of three seconds made a review assume the worst

- **Topic:** Restores and recoveries

**Found by** a model that tested the operator's tools, in three runs of three.

After a backup, a bank topped an allocation up by 1,000 and reduced it by 1,000. The backup was restored, and the archive answered 503 for three seconds while the leader replayed the lost history.
The review carried the reduction over without the top-up, and the allocation was spent for good. The next try replayed everything and took nothing back, so `reopen` gave no warning.

A replay reads old rows from the archive's runs. `ColdTables` kept a failed read as a string, so the replay could not tell an outage from a lost object, and both meant "this history cannot be replayed". Snapshots, pieces and segments already told the two apart.

The error now keeps its kind, and an outage ends the try before it proposes anything. It costs nothing, except that a review waits for as long as the runs are out of reach.

**A second form.** Another model showed that one `EIO` from a folder did the same, since that counts as a lost object. Reading twice would only shorten the window.
So while anything is unread, a try now carries over no edit at all, and the operator's `--without-archive` has one last try do so. Freezes and ended tokens still apply at once, since they can be mended. The test of a history whose pieces are gone now checks both steps.

**Test.** `an_archive_that_is_away_is_never_taken_for_one_that_has_lost_a_row`. The finder's script now holds. We also wrote a test of real processes, and left it out: on a starved machine the review sometimes read no run at all, and we did not find why.
