# Subscribers that were cut off kept their backlog

- **Topic:** Admission and load

**Found by** a model that tested clients from outside.

**How it showed.** Eighteen slow subscribers to all statuses, which began at different times, added about 900 MiB to an rpc node.

**Cause.** Cutting one off dropped only the sending end of its queue. So each kept a million changes of its own until it had read them.

**Fix.** Cutting one off empties its queue.

**Tests.** `a_subscriber_that_is_cut_off_keeps_no_changes`.

**Cost.** Such a subscriber gets its error sooner, without the changes that waited.
