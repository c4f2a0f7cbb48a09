# Any segment with the right end was taken at the boundary with 0.1.0

- **Topic:** Restores and recoveries

**Found by** a model that read the restore's code. Nobody has shown it on real processes.

**How it would show.** A chain is upgraded from 0.1.0, goes back, and is upgraded again with other records that end at the very same position. A restore could then join the later records to the wrong earlier ones.

**Cause.** The log's chained hash starts anew after the records of 0.1.0, so nothing but the position links the two parts.

**Fix.** If two unbroken histories end there, neither is taken, and the restore counts the later records as lost and refuses.

**What is left.** If the right history's objects are lost too, the lone wrong one is taken. The old records carry no hash to tell, and a link that is added now would not be in the archives that 0.2.0 wrote.
Followers compare each block that they derive with Harrowgate's, so whoever replays those records stops with an alarm, and `kestrel audit --from-genesis` fails.

**Test.** `of_two_histories_of_release_0_1_that_end_together_neither_is_taken_for_a_later_ones_start`, written after the fix.

**Cost.** None.
