# A long error could end a batch's other writes as `busy`

- **Topic:** Banks

**Found by** a model that read the code.

**How it showed.** An error that repeats 200 wide characters of a bank's own text is over 1 KiB, so it can be withheld when too many replies wait to be read. The batch's other calls of that
method were then dropped where they stood, with -32005. That code promises that nothing changed, but those writes were already on their way to the leader.

**Cause.** Dropping them saves work for reads, and rested on a write's reply always being small.

**Fix.** Harrowgate's writes are marked as calls that are never dropped halfway. The long error itself may still become -32005, which is true of it.

**Test.** `bad_input::a_long_error_that_is_withheld_calls_no_other_write_of_its_batch_busy`.

**Cost.** None was measured.
