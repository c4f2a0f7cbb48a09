# One missing old segment cost a restore every later block

- **Topic:** Restores and recoveries

**Found by** a model that tested the archive from outside.

**How it showed.** The second of ten segments of the log was deleted from the archive, and then every disk was lost. The restore refused, and with `--accept-loss` brought head 179 back as 10. With a flipped byte in that segment it kept every block.

**Cause.** `Tree::grow` linked segments by their listed names, so a missing name cut off all that followed.

**Fix.** A [manifest](../manifests.md) names every segment, whether it is there or not. In an archive that has none yet, the gap is recorded as a range of records, and the restored leader looks for its segments until they are put back.

**Test.** `a_missing_old_segment_costs_a_restore_no_later_block` and `a_missing_segment_costs_no_later_block_with_every_manifest_lost_too`.
