# A flipped bit in the last entry was taken for a torn write

- **Topic:** Replicas, disks and clocks

**Found by** a model that read the code, and shown by one that tested from outside.

**How it showed.** In a group of one, after a power cut, a bit flipped in the last acknowledged entry, whose checksum happened to end in a zero byte. The replica dropped the entry in silence.

**Cause.** A bad record counted as torn if its last byte was zero.

**Fix.** Whatever part of the checksum is there must match the body.

**Test.** `store::log::tests::a_flipped_bit_in_a_last_entry_whose_checksum_ends_in_zero_is_not_taken_for_a_tear`.

**A second case.** A flip that turns the checksum's own last byte to zero leaves exactly the bytes of a write that lost that byte. We first gave up on it, since no reader can tell the two apart.
But no reader has to: the entry is whole in both, and keeping an unsynced entry is as if its write had finished. So a start now completes a checksum whose first half matches. The vote's file
had the same fault. The test is `a_last_entry_and_a_last_vote_outlast_a_zeroed_last_byte`, and the cost is that the last file is checked twice at a start.
