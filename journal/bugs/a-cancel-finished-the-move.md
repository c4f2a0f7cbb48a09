# Cancelling a move finished it, into a place that was gone

- **Topic:** The archive and history

**Found by** a model that tested the archive on real processes and a mock bucket.

**How it showed.** `archive move` was killed between its vote for the mark `moved` and the put of that mark, and the new place was then lost. The cancel wrote `moved`. Uploads, a second cancel and a restore all failed.

**Cause.** Since [claims are decided by votes](claims-trusted-the-conditional-put.md), the next claimant carries out a dead one's decision.

**Fix.** A cancel votes only if the new place still waits for the archive and takes a write. Otherwise it stores `cancelled` with a conditional put, and repeats it in the next mark.
A command that had only stalled could still replace the first of these, at a bucket that ignores conditions. So it reads the marks again before it opens the new place.

**What remains.** At such a bucket, both commands can succeed if the stalled put lands between the cancel's two marks, and the new place answers the move but not the cancel. We thought that avoiding it meant waiting for a command that may be dead, but [it does not](a-move-and-its-cancel-both-succeeded.md).

**Test.** `a_move_to_a_lost_place_is_cancelled_even_after_its_last_vote`.

**Cost.** A cancel waits up to 5 s more for a place that hangs.
