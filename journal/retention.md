# When a segment may be dropped

- **Topic:** The log and its followers
- **Summary:** A segment is dropped only when the archive is known to hold it.

Dropping is the one step of the log that cannot be undone, so each condition answers a way to lose the only copy, or to make payments wait for the archive.

| What could go wrong | What prevents it |
| --- | --- |
| The upload is acknowledged, but wrong | It is read back. |
| It rots, or the operator changes the URL, in the day between upload and drop | It is read again just before the drop, and replaced. This doubles the reads. |
| A `file://` path is a local folder on each host, so the leader reads back its own disk | A majority of replicas must find the object. |
| The volume is not mounted | The archive's folder is never made by a node. |
| A restore reuses positions, and overwrites the lost history's objects | The name has the segment's hash. |
| An rpc node lies about where the head is | The leader asks Harrowgate, and ignores what appends report. |
| A follower restarts from a checkpoint before the window while the archive is away | Thirty blocks are kept behind the head, and a follower that is further back takes a snapshot however short its replay would be. |
| The upgrade's scan of the old log needs the archive | Nothing is dropped in the first thirty blocks of version 2. |
| A hung mount takes one blocking thread for each attempt, until applying has none | A call keeps its turn until it really ends, not until its caller gives up. |

The window is a setting of the leader, not of the machine, because replicas' configs may differ and the machine must be deterministic. So even sealing by age is a
command. Each command names its segment, which makes a repeat from a deposed leader harmless.

Followers could have read the archive themselves, which would spare the replicas. But then hundreds of nodes, some at other firms, would need its keys, and a
second way to learn the hashes. Reads before the window are rare, so the replicas serve them. A follower leaves a source that is silent for half a second, which a fetch can exceed, so the fetch
goes on without its caller and the next segment is fetched ahead.

`object_store`'s `aws` feature brings a second TLS library, aws-lc. `aws-base` with `ring` avoids that. Its folder backend does not sync unless asked to.

## Measured

`workloads/retention.toml` ran for 420 s with `--retain 30s` and three log replicas, in a development build at a load average of about 230. The rpc nodes could not carry the rate there and
turned nearly half the sends away, so the run says nothing about latency. About 2.2 million records went through, and the archive ended at 349 MiB.

| Seconds | 91 | 181 | 301 | 421 |
| --- | --- | --- | --- | --- |
| Disk of the three log replicas together, MiB | 253 | 262 | 286 | 320 |
| Disk of the two rpc nodes, MiB | 358 | 677 | 1,250 | 1,732 |
| Memory of the three log replicas, MiB | 1,341 | 1,542 | 1,780 | 1,874 |

The log's disk moved between 253 and 378 MiB with the rate, and fell to 191 once the load ended, which is about three Raft logs at their least size. Its memory is
not shown to be flat: the run is shorter than the ten minutes for which a node keeps freed memory.

A log of 123 MB of blobs that release 0.1.0 had written became 144 MB of segments, was archived and dropped within 45 s of the upgrade, and passed an audit from the archive.

Not done: the ledger's and the rpc nodes' history, a restore from the archive alone, and rereading objects after they are dropped.
