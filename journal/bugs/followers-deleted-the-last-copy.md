# Followers deleted the last copy of the state

- **Topic:** Restores and recoveries

**Found by** a model that tried the project's own admitted limits on real processes.

**How it showed.** One segment of the log was lost with the replicas' disks. The chain was restored to block 155, and stood there. The builder and the verifier each had a checkpoint of that very block. They deleted it, and replayed up to the gap. The manual's way out then undid 36 final blocks.

**Cause.** A follower that saw a higher generation deleted all of its data, on the grounds that it could be derived again. That holds only while the log is whole.

**Fix.** The checkpoints and the history are moved aside. The node takes back the newest checkpoint whose block the restored Harrowgate has, and an rpc node copies back the blocks that it has. The rest is deleted once the chain has been reopened and the node has saved a later block.

Two simpler forms were not enough:

- Keeping one's own checkpoints leaves a node with none stuck for good, if it asks for a snapshot before the node that has one is up. So a stuck node keeps asking, and starts over when it gets one.
- Deleting the old files as soon as the chain moves loses them to a restore from the wrong source, since blocks can commit during the review.

**Cost.** Until the reopening a follower keeps its old files, and an rpc node has its window of history twice. Followers may now call `GetReview`. A follower whose only whole snapshot is later than the restored head still has nothing to start from.

**Tests.** In `losing_every_disk::last_copies`: `followers_take_a_restored_chain_past_a_gap_and_keep_its_receipts`, `followers_that_wait_at_a_gap_take_the_state_from_one_that_returns_later` and `what_a_restore_undid_stays_on_followers_until_the_chain_is_reopened_and_moves`. Each failed before the fix.
