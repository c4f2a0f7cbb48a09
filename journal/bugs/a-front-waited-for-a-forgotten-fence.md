# A front waited for good for a fence that the chain had forgotten

- **Topic:** Restores and recoveries

**Found by** a model that tested [the fence on every chain](../a-recovery-refuses-what-it-cannot-prove.md), which had caused it.

**How it showed.** On a chain with no deadlines, a payment was called `expired` at a recovery. Later the rpc nodes were restarted, and the front then answered every status and pending nonce with `behind`, while it said that it was ready.

**Cause.** A front uses only a node that has passed whatever another has called expired. The ledger forgets the fence after about 30 s, so a restarted node saw no mark and no cut-off, and said that it had passed nothing.

**Fix.** A head with no cut-off has passed all up to its own end.

**Test.** `a_head_still_shows_that_it_has_passed_a_fence_once_blocks_no_longer_name_it`, and the finder's script on real processes.
