# A move waited too long for a dead place, and too little for a busy one

- **Topic:** The archive and history

**Found by** two models that tested restores and buckets from outside.

**How it showed.** With the new place dead, cancelling a move took about six minutes, and nothing was archived for four. Half a second of throttling on one part of a large object ended a move.

**Cause.** To find the archive, a command looks at the new place of an unfinished move, and goes on if that fails. But commands repeat each call for two minutes, and this one was made three times.
A part of an upload was the one call that commands did not repeat. And a node whose upload hung at the new place saw the cancellation only after that call's limit, of one to 16 minutes.

**Fix.** That look has 5 s, and a call that waits for the new place looks for a cancellation every 2 s.
A part is repeated within its call's limit, by nodes too. If an upload fails all the same, as when its completion is throttled, the move begins that object again, up to eight times.

**Tests.** `cancelling_a_move_does_not_wait_out_a_call_to_the_dead_place`, `an_upload_that_hangs_at_the_new_place_ends_when_the_move_is_cancelled`, `a_throttled_part_does_not_end_its_upload`
and `a_move_begins_a_large_object_again_if_its_upload_cannot_be_completed`.

**Cost.** If the old place has lost the mark that ended a move, the new place now has 5 s to show that the move ended, where it had two minutes.
