# A leader deadlocked as it resigned

- **Topic:** Replicas, disks and clocks

**Found by** a model that tested maintenance from outside. It proved the cause with a debugger.

**How it showed.** In about one hand-over of 500 during `replica replace`, the leader stopped answering on every port. It kept its vote and never exited.

**Cause.** The borrow of a watch is a read lock, and a waiting writer blocks new readers. The resigning task held the status and asked for Raft's metrics. The status task held the metrics and waited to write the status.
Raft waited to write the metrics, which blocked the first task.

**Fix.** Metrics and status are copied out, so no guard is held while another is taken. A search for the same shape changed the election's meter, the Raft log's cache, a node's readiness and the network's routes too.
The nestings that remain are listed, with their order, in the crate's documentation.

**Test.** `raft_never_waits_for_a_reader_of_the_status`, in `crates/raft`. Repeated hand-overs would fail only by chance, so it holds the status for good, and requires that the group still commits.

**Cost.** A copy of the metrics at each poll.
