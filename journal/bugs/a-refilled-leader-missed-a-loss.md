# A refilled leader could miss a loss from old disks

- **Topic:** Replicas, disks and clocks

**Found by** the model that [stored the jumps in time](three-losses-that-a-witness-could-not-show.md), which listed what that left open.

**How it showed.** Only in the code. After every ledger had gone back to an old disk, a replica that was then refilled by a copy would take a follower's proof of the loss for harmless.

**Cause.** A loss that took no block shows only as a jump in Harrowgate's time. Each replica noted the jumps that it applied, and a copy of the tables does not carry them.

**Fix.** Replicas ask each other for their jumps every 2 s, and again before they judge a head from before their own tables were loaded. Only a replica with the same leader and history answers, since one that has gone on alone has other jumps.
Storing the jumps in the tables would have worked only after an activation.

**Cost.** One small call to each other replica every 2 s. Such a judgement waits up to 2 s for a silent replica. Release 0.4.0 does not answer.

**Test.** `a_loss_can_still_be_shown_after_each_replica_in_turn_has_lost_its_record_of_the_jump`. It deletes each replica's record, which leaves what a copy does.
