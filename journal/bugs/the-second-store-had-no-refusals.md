# The second store had no records of refusals

- **Topic:** Restores and recoveries

**Found by** a model that read the code, and shown on real processes by another, in four runs of four.

A withdrawal was finally refused while the first store was away. Every host was then lost, and the same bytes settled after a restore, although the second store had been whole throughout. It had none of the 46 records that the first had.
The second store renews the lease, so a chain could run like that for days, with its refusals on the rpc nodes' disks alone.

Both the recorder and the review's search took `Archive::first`, since the second store had been designed as a copy that the scrub fills.

| Option | Verdict |
| --- | --- |
| Copy the records from the first store, as the leaders copy their pieces | It copies nothing while the first is away, which is when the second matters. |
| One queue, whose entry is done once both stores have it | A store that hangs would take all eight uploads, and hold up the other. |
| **A queue for each store, and a search that reads each by itself** | **Kept.** The queues share the entries' memory. |

**Cost.** One more small object for each block in the second store. A record may now be in the second store alone, so a review that cannot read that store has a gap, and needs consent unless the store is taken out of the configs.

**What is left.** The leaders still copy their newest pieces from the first store. While that is away, a restore from the archive loses all that came since, and the review has no archived proof of those commits.

**Tests.** `each_store_gets_every_entry_while_the_other_is_away_and_after_a_restart`, and `the_second_store_alone_keeps_a_refusal_that_came_while_the_first_was_away`.
