# A disk that hung before its sync was not named

- **Topic:** Replicas, disks and clocks

**Found by** a model that tested the operator's tools, as a lead. Another reproduced it on real processes, with a preloaded library that held up `write` and `mkdir` under one node's folder.

**How it showed.** After 25 s an rpc node was still ready, and `status` said nothing of it. A replica of either group was not ready, and `status` gave no cause, or only called its disk slow. Blocks went on committing in all five cases.

**Cause.** A node timed only its syncs. A frozen filesystem holds up the write before the sync, so no sync was ever under way.

**Fix.** The calls that create, write and rename the Raft log's files, the history's files and the small files are each timed as a sync is.

Catching `write` for the whole process, as is done for `fsync`, was rejected, since sockets and pipes use it too. Timing a whole file's writing was rejected, since two slow syncs would add up to a stuck one.

**Test.** `an_rpc_node_whose_disk_hangs_before_any_sync_is_named_and_not_ready`, in which named pipes make opening a block's file hang.

**Cost.** Each of those calls takes a lock twice. The tables' own writes and the followers' checkpoints are still timed only at their syncs, so a builder or a verifier on such a disk may go unnamed. Neither needs its disk to work.
