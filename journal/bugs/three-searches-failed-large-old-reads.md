# Three searches of logs failed everybody's large old reads

- **Topic:** Admission and load

**Found by** a model that tried to break the bound on the archive's reads from outside. That bound had caused it.

**How it showed.** Two clients made three searches of 600 archived blocks. For the 35 s that were watched, every old read of over 4 MiB by a third client failed with -32002, though the store was nearly idle.

**Cause.** Only three reads of the archive may hold over 4 MiB. A search that had passed that size kept its turn while it fetched the head of each later block.

**Fix.** A search goes in steps. It stops where it outgrows a small read, takes a large turn for one block if that block alone needs it, and goes on as a small read. What it has found counts in `results` meanwhile. A read whose client has gone now also stops between the pages of one block.

The same tester read that the trace of an archived refusal hid its need for a large turn in another error, and so could never get one. It now passes that on.

**Tests.** `long_searches_of_logs_leave_room_for_another_large_read` and `a_trace_that_needs_more_of_the_archive_asks_to_be_run_again`.

**What it costs.** A search waits in line again for each 4 MiB, and gets `busy` if its client's share of `results` is full. A filter's poll of archived blocks gives about 4 MiB at a time.
