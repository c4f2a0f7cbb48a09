# Old disks hid the lost reductions

- **Topic:** Restores and recoveries

**Found by** a model that tested the operator's tools, three times.

**How it showed.** Every host rebooted onto an earlier image, and Harrowgate closed for review by itself. The review carried a lost revocation over, but not a reduction or a withdrawn acceptance, and named no gap. Withdrawals then settled on both.

**Cause.** The search for lost edits starts from the time of the state that the recovery went on from. A ledger on old disks ticks to the present before it learns of its loss, so that time was the reboot's.
By reading, the same mistake kept such a review from reading the archive at all if the hosts had been down for over 10 s, since no history seemed to reach that time.

**Fix.** For such a recovery the search starts at the end of the last segment that the lost history's snapshot shares with this one. In every review, a replay now also reads each segment that only the lost history has, whatever its time. That covers a group which ran on old disks unnoticed and was then forced.

Starting from the last review would have been simpler, but on an old chain those entries have been removed, and every such review would have reported a gap.

**Test.** `what_banks_took_back_stays_so_when_harrowgate_finds_itself_on_old_disks`.
