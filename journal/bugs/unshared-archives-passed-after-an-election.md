# Folders that were not shared passed for one archive after an election

- **Topic:** The archive and history

**Found by** the project's CI, on a machine so busy that the log changed its leader by itself. It first looked like a test that fails now and then.

**How it showed.** Each replica of the log had its own folder as its archive. Nothing should have been dropped, but the log's first 92 records were.

**The cause.** Before it dropped a segment, the leader asked whether a majority found that segment in their archives. Each leader stores what its own folder lacks, so after one election two of three did.
The next segment could end up in another two, and no folder would have the whole log.

**The fix.** The leader stores a mark under its own name, with another size for each drop, and a majority must find that. It uses the old call, so replicas of release 0.4.0 answer it too.
The size was at first random. A model that read the change saw that two retries a second would match an old mark in about two hours.

**The test.** `nothing_is_dropped_until_most_replicas_share_the_archive` now forces that election.

**The cost** is one more put and read, of up to 16 KiB, in each round that drops something. The replicas are asked once a round, and no longer once for each segment.
