# A restarted follower checked the log by its length alone

- **Topic:** Restores and recoveries

**Found by** reading the code, and shown by a model that tested forced recoveries from outside.

**How it showed.** The log was forced to go on from a replica that lacked three committed withdrawals, while the followers were stopped. Cuts regrew it past the head. The followers started from their checkpoints with no alarm, and the chain
went on over blocks that nobody could derive any more. `status` and the daily `audit` exited 0.

**Cause.** A running follower compares the last record that it has read. One that has just started has read none, so only the log's length was left to check.

**Fix.** When the log names a recovery that this process has not compared, the follower reads the records of Harrowgate's head block, and compares their hash with the manifest's. A log loses records only from its end, so that one block shows any
loss of committed records. A difference raises `log_contradicted`, before the node is ready.

**Rejected.** Keeping the last record's digest in each checkpoint changes a stored format, and tells a follower with an older checkpoint, or none, nothing.

**Test.** `a_follower_that_starts_after_a_forced_recovery_compares_the_log_with_the_committed_head`.

**Cost.** On a chain that has been forced or restored, each start reads one block's records once more. A head of protocol version 1 has no such hash, and is still checked by length.
