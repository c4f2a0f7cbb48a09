# A bank could tell that other banks' withdrawal exists

- **Topic:** Banks

**Found by** a model that tested the banks' API from outside.

**How it showed.** With the archive away, other banks' old withdrawal got `archive_unavailable`, and an ID that does not exist got `null`.

**Cause.** The index says only which row has a withdrawal. Whose it is, is in that row.

**Fix.** Once any history has been dropped, a bank gets `null` only if the archive can be read. One read of the last dropped row answers all who are waiting, so banks that poll take no turns on the archive. Putting the banks in the index would have changed replicated rows, and could not cover what is archived already.

**Test.** `archiving::old_history_is_served_from_the_archive_or_not_at_all_and_live_state_never_needs_it`.

**Cost.** A bank's `null` waits for one read of the archive, and becomes `archive_unavailable` while that is away. The operator's does not.

## One damaged segment

**How it showed.** If one segment was damaged and the last was not, the two answers still differed for IDs in that segment.

**Fix.** Under version 3 the index has each settled leg's two banks after its row, so a stranger's read never touches that row. Failing every bank's `null` once the damage is known would still have told whoever
read the row first, and would have let one bad bit stop every bank's polling.

**Test.** `archiving::one_damaged_segment_shows_a_stranger_nothing`.

**Cost.** Three to five bytes for each settled leg, for good.

**What is left.** The index does not have the banks of legs that settled under earlier releases, so the difference remains for those. `one_damaged_segment_of_release_0_2_shows_a_stranger_nothing` shows it, and is expected to fail.

No rule of Harrowgate's ends it. Take a segment that is lost before the upgrade, and that has every row which names an ID, and three histories.
In A the ID is another bank's, in B it is the caller's, and in C it never settled. A and B can have two equal withdrawals in one block, with their IDs swapped, so nothing that Harrowgate can read tells them apart.
B must not get `null`, which would be false, so A cannot either. To hide A, C must then get the same error. So every bank's `null` for every ID would have to fail while any such segment is lost,
and each would have to read them all to know that. One bad bit would then stop every bank's polling, for good if there is no other copy.

| Short of that | What it leaves |
| --- | --- |
| Fill the banks in, by a pass over the archive | Segments that are damaged before the pass reaches them |
| Fail every `null` once a read has met the damage | The first reader learns it all the same, and any stranger can then stop all polling. |
| Have an unknown ID read a random old row | A stranger who knows roughly when the withdrawal was made still learns it, and banks' polls fail at random. |

The first of these would cover a segment that is damaged well after the upgrade. It was not tried, since it rewrites replicated rows of every old leg, and leaves the case above.

The error is true, and what it shows is public: `kestrel_getWithdrawalStatus` tells anybody whether an ID has settled.

## The rule that ended it

The promise hid from banks a fact that the chain gives to everybody, and the argument above shows that it could not be kept. A second model that read the argument agreed that existence should be declared public.
So the manual now says that, and the read of the archive before each bank's `null` is gone. This hides nothing more: a stranger now gets the error for a withdrawal of release 0.2.0 while the archive is away, too.
What it gains is that an outage of the archive no longer stops the banks that poll for a withdrawal.

`one_damaged_segment_of_release_0_2_shows_a_stranger_only_what_is_public` tests the bound that holds. Every bank gets the same error, and the public API says that the ID has settled.
