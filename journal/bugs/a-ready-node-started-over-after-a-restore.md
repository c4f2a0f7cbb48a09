# A ready rpc node started over after a restore

- **Topic:** Links and followers

**Found by** a model that ran the tests on a host that stalls. It failed the tests of earlier releases' backups in 2 of 25 runs.

**How it showed.** An rpc node logged that it took a snapshot, 11 and 15 s after it had become ready, and closed its port.

**Cause.** A restored node that is stuck before the log's window starts over from a snapshot. It counted as stuck if its role had offered no block for a checkpoint in 5 s. An rpc node offers a block only once its history has stored it, so on a slow machine that lags far behind what it serves.

**Fix.** The search for a snapshot ends when the node has caught up, which shows for certain that no gap stops it. Until then the node serves nobody, so starting over costs only time.
We did not wait for the log to report a gap, since that would strand a node whose gap is in Harrowgate's commits.

**Test.** `a_restored_node_starts_over_from_a_snapshot_only_until_it_has_caught_up`.

**Cost.** None.
