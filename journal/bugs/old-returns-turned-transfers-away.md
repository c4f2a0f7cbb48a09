# Old returns turned transfers away

- **Topic:** Admission and load

**Found by** a model that tested release 0.4.0 as a bank's treasury.

**How it showed.** Three banks each returned 850 withdrawals from before the window. For 33 s, 7,300 of a fourth bank's 7,400 transfers got `busy`.

**The cause.** A return kept its share of the replica's running writes while it waited for the archive. The same mistake had been mended for repeated commands, in their own code only.

**The fix.** The one function that waits for the archive now moves its call to the budget for waiting, whatever the method.

**The test** is `returns_that_wait_for_the_archive_turn_no_transfer_away`.

**The cost.** Reads of the archive now share that budget, `old_repeats`, with writes.

**A weak test.** At first the test passed without the fix. A batch's turn is for 1,024 writes at most, so two banks left room for a third's 100 transfers. It now also sends a batch that needs a whole turn, and fails without the fix.
