# A move and its cancel both succeeded

- **Topic:** The archive and history

**Found by** the model that fixed [an earlier bug of the cancel](a-cancel-finished-the-move.md), by reading. A test then showed it.

**How it showed.** At a bucket that ignores conditions, a move's stalled put of `moved` landed between the cancel's two marks. Both commands succeeded, and each place then called itself the archive.

**Cause.** The cancel wrote to the same name as the move, so neither was sure to see the other.

**Fix.** The cancel first stores `N.doubted`, and then looks for mark N. Whoever reads `moved` there then looks for the doubt. If the cancel finds no mark, it votes for `cancelled` as mark N+1, and a reader that finds both votes for `moved`. So one vote decides, and a dead command has a vote there only if its `moved` was really stored.

Letting the cancel always vote would have been simpler, but it brings the earlier bug back.

**Cost.** One more request when a node first reads `moved`, and a few more for a cancel.

**Test.** `a_move_and_its_cancel_never_both_succeed_at_a_bucket_that_ignores_conditions` lands the put before each of the cancel's puts in turn.
