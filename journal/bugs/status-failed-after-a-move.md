# `status` failed after a finished move

- **Topic:** The operator's tools and the manual

**Found by** a model that tested restores from outside, and again by a test that failed now and then.

**How it showed.** The archive had moved, every config named the new place, and the old folder was deleted. Within 12 s `kestrel status` said that the log could not be restored, and it did so until the log's replicas were restarted. A restore worked.

**Cause.** Every 10 s the log's leader follows the marks as a restore would. It began at the URL that its process had read at its start, where a restore reads the config anew.

**Fix.** The check reads the config on disk. So `status` still fails if the leader's host has a config that leads nowhere. That costs one small read every 10 s.

**A wrong guess.** `a_move_misses_no_node_and_a_restore_refuses_the_place_that_was_left` passed only if it asked for the status before the leader's next check. When it once did not, [an unrelated change](a-backup-without-the-state.md) was blamed and taken back.
The test had said only that it "never saw" something. It now prints the status that it keeps seeing.

**Test.** `the_old_place_may_be_deleted_once_the_configs_name_the_new_one`, which waits for that check. It failed before the fix.
