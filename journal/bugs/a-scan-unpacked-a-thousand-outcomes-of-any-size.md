# A scan unpacked 1,024 outcomes of any size

- **Topic:** Wallets

**Found by** a model that tried to break the bounds on reads from outside.

**How it showed.** Eight reads of the hashes of a block with 100 MB of logs took 775 MiB.

**Cause.** A page of a stored block was counted in outcomes. A subscription to old outcomes even held all of a block's refusals at once.

**Fix.** A page ends before the chunk that would take it past 4 MiB, and refusals are read in pages too.

**Test.** `a_scan_unpacks_one_chunk_of_large_outcomes_at_a_time_and_many_of_small_ones`.

**What it costs.** A block that compresses well may have some chunks fetched more than once.

**Still open.** A chunk of 128 outcomes is compressed as a whole, so each worker can still hold one of any size. The tester's block was not read again.
