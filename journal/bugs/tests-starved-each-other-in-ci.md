# Tests starved each other in CI

- **Topic:** The operator's tools and the manual

**Found by** the project's CI, which failed one to three of 2,116 tests in each of three runs, and never the same.

**How it showed.** Small clusters changed their leaders by themselves, Ponder missed a deadline of 120 s, and one test read a catalog that was not in the archive yet.

**The causes.**

- Each test was pinned to four cores by its slot's number, so a small cluster could share its cores with suites that had six times its weight.
- The wait for Ponder asserted Ponder's speed.
- `a_mixed_catalog_is_taken_back_from_the_archive_only_up_to_its_first_undone_block` stopped its node once the blocks had left the disk, and the catalog is uploaded after that.
- Another test emptied an archive while a stopped node finished an upload, and one paid with a token that a recovery might carry over as ended.
- A `reopen` that began before the ledger was up rightly refused. The tests that start the ledger without waiting for it now wait until its review has begun, and every `reopen` runs once. Running it again was looser, since a rare false refusal would pass.
- One failure was [a bug of the product](unshared-archives-passed-after-an-election.md).

**The fixes.** A suite now locks four cores for itself, and up to three other tests share four, so the pool has 24 places on 32 cores. The weights are gone. No test's own limits, workload or seed changed.
Ponder gets one wait for each range that has events, of which there are at most 61, and one to finish. All that its test checks is as it was. The catalog's test waits until the archived catalog covers the undone blocks.

**The cost.** Fewer tests run at once. They also meet fewer unplanned elections, and one of those has just found a bug.
