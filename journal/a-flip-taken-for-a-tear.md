# A flipped bit in the last entry was taken for a torn write

**Found by** a model that read the code, and shown by one that tested from outside.

**How it showed.** In a group of one, after a power cut, a bit flipped in the last acknowledged entry, whose checksum happened to end in a zero byte. The replica dropped the entry in silence.

**Cause.** A bad record counted as torn if its last byte was zero.

**Fix.** Whatever part of the checksum is there must match the body.

**Test.** `store::log::tests::a_flipped_bit_in_a_last_entry_whose_checksum_ends_in_zero_is_not_taken_for_a_tear`.

**Left.** A flip that turns the checksum's own last byte to zero leaves exactly the bytes of a write that lost that byte, and the entry is still dropped.
