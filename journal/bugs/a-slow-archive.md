# A slow archive stopped new followers and large uploads

- **Topic:** The archive and history

**Found by** a model that tested the archive from outside.

**How it showed.** With a bucket that answered in 700 ms, followers with no peer never started. With one that was away for 12 s, a wiped rpc node derived the whole log from genesis. An upload that took 35 s never ended.

**Cause.** A follower gave the list of snapshots 3 s, and the replica made it in five rounds of calls. "Cannot read the archive" counted as "there is no state", and a derivation never looked again for a later start.
The bucket's client had a limit of its own, of 30 s. Reading the code showed three more: a snapshot had to come at 1 MB/s, a read of old history had 3 s, and a log replica that had yet to catch up said that the log starts at 0.

**Fix.** Neither a bucket's client nor a folder shows how far a call has got. So every call to the archive has one limit, which doubles after each timeout, up to 16 times, and returns once calls are quick again.
A follower that needs the archive waits for it, with a limit that doubles likewise, and takes its snapshot at any pace. Each further peer may be four times slower than the last, down to 16 kB/s.
An rpc node derives nothing from dropped records until it has looked for its catalog, and asks its peers again meanwhile. A first attempt only restarted the derivation once the catalog had come, and the node still read 15 of 17 segments.
A replica says where the log starts only after a barrier, and a silent log counts as one that may have dropped records.

**Tests.** `an_archive_that_is_away_and_then_slow_is_waited_for_once_the_log_has_dropped_records`,
`a_wiped_node_does_not_replay_dropped_records_while_its_catalog_cannot_be_read` and `a_slow_call_gets_through_among_quick_ones_and_a_calm_restores_the_usual_limit`.

**Cost.** After a long hang, a call that began during it can hold its turn for up to 16 minutes.
