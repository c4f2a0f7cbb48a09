# Slow syncs, or a lack of CPU, failed reads of the pending state

- **Topic:** Wallets

**Found by** CI, on a busy machine. Three cases of `tests/clients` failed once, and so did `a_large_backlog_that_waits_for_the_hold_list_is_not_lag`.

**How it showed.** A pending nonce got `busy: this node is behind the log`, or -32002. With 200 ms blocks, syncs that took 200 ms longer at one rpc node gave both errors, for 1,598 of 1,967 reads. The other test failed when its process ran for 5% of the time.
CI kept no record of its disk, so slow syncs are the likely cause there, and not a proven one.

**Causes.** Each block costs the history two syncs, and only 16 blocks could wait for them, even empty ones. Then the node stopped showing new blocks, although it had executed them.
And a read gave the node 2 s to catch up, also while it was getting closer, and while its process did not run.

**Fix.** Up to 1,024 blocks may wait for the disk while they take under 64 MiB, unless it is stuck. A read of the pending state waits for as long as the node gets further in each 2 s, up to 8 s. Those waits, and those for the driver, count a stall of the process as 0.1 s at most.

**Tests.** `small_blocks_that_wait_for_a_slow_disk_hold_up_no_answer`, `a_pending_read_waits_for_a_node_that_is_catching_up` and `time_spent_frozen_is_not_time_to_catch_up`.

**Cost.** A node with a slow disk takes more memory, and has more to replay after a crash. One whose disk stays slower than the chain still falls behind in the end, and says so. A node that lags gives its error after up to 8 s, in place of 2 s.
