# One client failed everybody's old reads

- **Topic:** Admission and load

**Found by** a model that tested overload from outside.

**How it showed.** On a narrow link to the store, lookups of unknown hashes failed 18 of another client's 20 old receipts. Log searches went on for a minute after their client had gone, and held every turn. A batch of 4,000 old receipts got no answer in 10 s.

**Cause.** The node made more calls than the link could carry, and took the first timeout for an outage. A search never looked whether anybody still waited. And each result restarted the wait of the batch's other calls.

**Fix.** A timeout while other calls are answered is tried again, and is no outage. Slow calls make each read take more of the budget, so reads queue there, where light clients go first. An abandoned read stops at its next block. A batch's calls stop waiting after 7 s. A first draft took the archive out of an abandoned read's reach, which would also have lifted its bound on memory.

**Cost.** A store that always takes over 1 s a call gets 16 times fewer reads at once. A slow batch gets some errors where it used to get a late answer. A front passes on each call alone, so a batch there still has no deadline.

**Tests.** `a_read_that_times_out_while_others_are_answered_fails_nobody`, `a_read_of_the_archive_stops_at_its_next_block_once_its_caller_has_gone` and `a_batch_leaves_a_moving_line_in_which_a_lone_call_goes_on_waiting`.
