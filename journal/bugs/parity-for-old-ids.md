# One lost object of old IDs stopped a restored ledger

- **Topic:** Restores and recoveries

**Found by** the model that built [the runs](../old-ids-in-runs.md), and listed there as left.

After a restore the archive has the only copy of each run. A replica may not guess whether a leg's ID is in an object that it cannot read, so it waited, with the machine's lock held.
One decayed object among a year's 300,000 thus stopped the chain at the first leg that needed it. If that object held filters or the outline, every leg did. No alert fired.

| Option | Verdict |
| --- | --- |
| Refuse the leg that cannot be judged | Replicas would differ once the object was back, so the leader would have to put that verdict in the command. It needs a new reason, and with a lost filter it refuses honest legs by the thousand. |
| Rebuild a run from those that it was merged from, and the smallest from old entries | Operators may delete old entries, and a large run would take hours to merge again for one object. |
| Rebuild a filter from its parts | It covers 6% of the bytes. |
| Store each run twice | A second store does that already, for those who have one. |
| Reed-Solomon codes | They survive two losses in a group, for a new library. Two independent losses among nine objects are far rarer than one among all, and a loss that takes many objects takes the parity too. |
| **The XOR of each eight objects** | **Kept.** No format changes, since a rebuilt object is checked against its own hash. |

It costs an eighth more in the archive for a large run, and up to a half for the smallest, whose objects differ in size. A group takes every Nth object, since neighbours are uploaded together. The outline is stored twice.

Two losses in one group still stop the ledger. `OldRowsMissing` now fires when the fetch fails, which is usually before any leg needs that object.
A model that tested restores showed that our remedy, restoring again, undid all that a reopened chain had done meanwhile. So `reopen` refuses once a replica has met such a loss. It cannot wait for every run, which takes hours after a year.

**Tests.** `any_one_object_that_nobody_has_is_rebuilt_and_archived_again` removes and damages each object of a run in turn. `a_restored_ledger_rebuilds_a_lost_and_a_decayed_object_of_old_ids` does so on real processes.
