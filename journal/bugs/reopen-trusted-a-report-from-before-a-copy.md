# `reopen` trusted a report from before a copy

- **Topic:** Restores and recoveries

**Found by** the project's CI, in which `a_restored_ledger_settles_no_old_id_and_waits_for_one_that_it_cannot_read` failed once.

**How it showed.** The archive had lost an object of [old IDs](../old-ids-in-runs.md) beyond repair, and two replicas had logged that. `operator reopen` opened Harrowgate all the same. No ID could have settled twice, since a replica waits for a row that it cannot read. But the first command to need one would have stopped the chain, when restoring again was no longer free.

**The cause.** `reopen` is content if any ready replica lacks no run. A replica counted its runs once a second, and its readiness changed at once. The third replica had just copied its tables and become ready, and its status still had the count of the empty ones.

The first guess was that the command had come before any replica noticed the loss. The test waits for that.

**The fix.** The two counts are now worked out for each request of the status, after its readiness has been read. The command also heeds a loss that a replica reports while it is not ready.

Having the command wait a second for a fresh count was rejected. It would slow every reopening, and a starved replica would still be late.

**The test.** `the_status_shows_at_once_what_the_tables_of_a_copy_lack`.
