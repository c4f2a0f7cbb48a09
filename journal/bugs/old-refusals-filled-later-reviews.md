# Old refusals took the room of later reviews

- **Topic:** Restores and recoveries

**Found by** a model that read the changes to the review.

**How it showed.** In a test of the rules, a second review listed a hash again that a standing block had listed. The limit of 262,144 for each review was so one for the chain's life, and the oldest came first.

**Cause.** The archive's search and the rpc nodes report earlier reviews' hashes, in case their listing was undone. Harrowgate took them even when it was not.

**Fix.** It leaves out the hashes that it knows a committed block to have listed.

**Test.** `refusals_that_a_standing_block_has_listed_take_no_room_in_a_later_review`.

**Cost.** Each report reads that list, of up to 8 MiB. Harrowgate remembers only the last 262,144 listed hashes.
