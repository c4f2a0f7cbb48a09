# A restore lost a minute of accepted transactions, and said nothing

- **Topic:** Restores and recoveries

**Found by** a model that tested restores from outside.

**How it showed.** The log's uploads failed for 60 s while the provers were down, and then both groups were lost. Both commands exited with 0, and 168 of 168 accepted transactions were unknown.

**Cause.** The log's pieces say how long Harrowgate ran, but nothing said how long the log ran. Its loss showed only through a commit that it did not cover.

**Fix.** The ledger's leader asks the log for the time of its last record every 2 s, and ends each piece's name with the answer. A restore refuses without `--accept-loss` if that lies more than 10 s
past the log that it would restore. The times in the builders' `Extend` commands would not do, since a stalled chain has none. Nor would the ledger's own time, by which a log that was merely down looks like a loss.

**Test.** `the_loss_of_the_logs_newest_pieces_is_reported_though_no_block_needs_them`, in `losing_every_disk`.

**Cost.** One more call every 2 s, `GetLogReach`, and longer names. An archive of release 0.2.0 has no such trace.
