# A review read the place that the archive had left

- **Topic:** Restores and recoveries

**Found by** a model that tested the operator's tools, in two runs of two.

The archive was moved, and its old place deleted, as the manual allows. The ledger was later forced from a replica that had not been restarted. `reopen` then said that the archive could not be read, until the operator consented to lost refusals.

The search had a handle of its own for the rpc nodes' folder, made from the settings that the process started with. A handle learns of a move only when it is used, and nothing used this one before a review.
The search now opens that folder wherever the replica's own folder has got to, which the lease keeps current.

**Test.** `a_review_reads_the_place_that_the_archive_has_moved_to_while_the_replica_ran`.
