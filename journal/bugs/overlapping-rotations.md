# Overlapping rotations hid lost blocks

- **Topic:** Replicas, disks and clocks

**Found by** a model that tried leads from a review of the design on real processes.

**How it showed.** After two rotations of the ledger's key in one batch, every ledger rebooted on an old disk. Followers raised their alarm, but Harrowgate stayed open.

**Cause.** The same old key had signed both handovers. `Handover::lead_to` followed only the first, so Harrowgate did not take the followers' signed head for its own.

**Fix.** It tries each handover against every key that it has reached. That mends stored chains too. A false handover now costs one check for each such key. A disk from between the two rotations still cannot be shown its loss.

**Test.** `both_of_two_overlapping_rotations_follow_from_the_key_that_signed_them`, in `crates/protocol`.
