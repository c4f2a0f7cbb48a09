# A forced recovery that nobody had reviewed hid the blocks that the archive had

- **Topic:** Restores and recoveries

**Found by** a model that tested restores from outside. It also suspected the case of old disks, from reading.

**How it showed.** The ledger was forced from a replica that was 40 s behind. The operator saw the loss at the review, did not reopen, and restored from the archive. Both commands
exited with 0, and 27 of 27 settled withdrawals were gone. Forcing a ledger that was still closed after a mistaken restore hid that restore in the same way.

**Cause.** The plan compared an unreviewed history only with those of lower generations, and a forced recovery keeps its generation. It also looked only at the last jump.
A ledger on old disks kept its history's name, so its snapshot hid the lost ones, and its pieces shared their indexes and often their terms.

**Fix.** Histories are compared by generation and recovery. The plan follows the jumps back, each against the histories before it, as far as a history that the archive shows to have been open.
A reopening counts only if it names that recovery. The ledger's history is named by its own recovery number, so a lost head begins a new one. A leader that finds committed entries in the
archive which it lacks stores nothing under the old name, and closes for review as it does for a follower's signed head.

**A first idea** was to compare the first unreviewed jump with every earlier history. That refuses a lossless restore that stayed closed for a while and was then forced.

**Tests.** `forced_recoveries_that_were_never_reopened_do_not_hide_what_the_first_undid` and `a_ledger_that_comes_back_on_old_disks_does_not_write_over_the_history_that_it_lost`, in `losing_every_disk::choosing`.

**Cost.** Planning the restore of a closed ledger that has jumped twice or more reads earlier histories' snapshots too. A ledger on old disks now closes even if it lost no block.

**What it broke.** The independent check winds the ledgers back on purpose, so that it can submit forgeries of a known block. They now saw their later entries in the archive and dropped their holds, so the check failed. It now hides the archive for that step, and expects the same answers.
