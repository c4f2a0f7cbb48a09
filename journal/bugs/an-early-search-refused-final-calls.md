# An early search refused calls that were final

- **Topic:** Restores and recoveries

**Found by** a model that recorded a load. After a plain forced recovery, three or four of about 25 heavy calls that had been final were `refused_before`.

Each search listed what the last committed block that it knew of had deferred, and the list only grows. The first search runs while the followers are starting over, so it goes by the archive, which is a block or more behind. A later search found the true last block, and could not take those hashes back.

They now go with the [grant](../a-recovery-refuses-what-it-cannot-prove.md), which is proposed once, when the review ends.

**Test.** `a_final_call_runs_again_although_an_early_search_saw_it_still_postponed`.
