# A filter of pending transactions skipped hashes

- **Topic:** Wallets

**Found by** a model that tested fronts and stock clients from outside.

**How it showed.** A front gave up some polls on a slow link. The filter went on without 25 to 30 of 60 hashes.

**Cause.** Other filters move their cursor once the reply leaves. This one emptied its queue as it was read.

**Fix.** Its cursor counts hashes, and it keeps those of the last poll. If a poll with more than 16,384 is given up, the filter ends.

**Cost.** Up to 512 KiB for each such filter.

**Tests.** `a_filter_of_pending_transactions_keeps_what_a_poll_that_was_given_up_held`.
