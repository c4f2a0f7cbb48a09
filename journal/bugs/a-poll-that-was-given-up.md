# A poll that its client gave up skipped logs

- **Topic:** Wallets

**Found by** a model that tested wallets from outside, with no fault. [An earlier fix](filters-that-skipped-logs.md) had opened the way, by letting a filter start in the past.

**How it showed.** viem's watcher, started at an archived block with a bucket that answers in 50 ms, gave 0 of 250 logs and no error.

**Cause.** The first poll took 13 s. viem gave up after 10 s and asked again by itself. The first poll ran on, and moved the cursor for a client that had gone.

**Fix.** A poll begins no further old block after 2 s. The cursor in memory moves at the very end of the call, which is dropped if its client hangs up. Polls of one filter take turns.

**A wrong first try.** The 2 s at first counted the wait for a worker, and applied to recent blocks too. A busy node then gave a client that had kept up an empty poll short of the head, which an existing test caught.

**Test.** `a_poll_that_its_client_gives_up_takes_no_changes`.

**Cost.** Old history takes more polls. A reply that is lost on its way still loses its changes, as the manual says.
A second reader noted that the saved mark moves before the cursor does. If the client gives up just then, and the node restarts before the next poll, those changes are lost too. That was not reproduced.

**It was not enough.** A model that tried to break this fix then showed it on real processes: with syncs of 2 s, a filter gave 0 of 3 logs, in both runs. It also found a regression from saving filters at all. A node that restarts on an old disk trusts
the saved cursor, and gave 6 logs for 3 withdrawals, where release 0.2.0 says `filter not found`. That failed its check of a recorded load under random faults. [Another design](filters-on-old-disks.md) ended both.
