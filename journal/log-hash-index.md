# The hash index: only the leader reads it

- **Topic:** The log and its followers
- **Summary:** The log takes each hash once, and only its leader reads the index.
- **Overturned by:** [log-without-an-index](log-without-an-index.md), [tombstones](tombstones.md)

The log takes each hash once, ever. At 100,000 transactions a second the thread that applies commands has
10 µs for each, and nearly every lookup is a miss among all the hashes there have ever been.

The first version looked each hash up in the store (fjall, an LSM tree) while applying, on the guess that
Bloom filters make a miss cost 1 or 2 µs. That guess was wrong twice.

Measured on fjall alone, with a 256 MiB cache, in batches of 25,000 lookups then inserts, on a shared
32-core VM with a load average of 15 to 40. Times are CPU time for each hash, over the last 5 million of 50.

| Store | Lookup | Insert | With compaction | Disk | Written in all | Memory |
| --- | --- | --- | --- | --- | --- | --- |
| Defaults | never reached 5 million in 6 minutes | | | | | |
| Filters and indexes partitioned | 9.2 µs | 1.3 µs | 20 µs | 1.9 GB | 20 GB | 496 MB, flat |
| Filters whole and pinned | 5.1 µs | 1.4 µs | 16 µs | 1.9 GB | 20 GB | 665 MB, growing |
| Partitioned, uncompressed, 16-byte keys | 8.9 µs | 1.3 µs | 19 µs | 1.2 GB | 12 GB | 464 MB, flat |

**The defaults fall off a cliff** after the first compaction, at about 3 million keys. A table's filter is
one 2 MB block, which is more than a shard of the cache will keep, so each lookup read it from the file
again: 4.8 TB of reads in six minutes. No test is that long. Every store in the project now partitions.

**Even tuned, a miss takes most of the budget**, on all five replicas, and leaves a replica that is behind
almost no way to catch up. Pinning is faster but grows for ever.

| Option | Verdict |
| --- | --- |
| A Bloom filter of our own in front | Argued: a fixed one fills up, and either kind must be rebuilt at each start or rewritten at each checkpoint. |
| Look up in parallel while applying | Argued: the same CPU five times over, and one cold read stalls the whole log. |
| **The leader looks up before it proposes** | Chosen. |

The leader checks an append against its tables on a thread pool, answers known hashes itself, and proposes
the rest with the position up to which it looked. Replicas check only later hashes, in a map of the last
200,000 to 400,000. One that has just started, and lacks that map, reads its tables and gets the same
answer, so the map need not be replicated. Resent transactions no longer enter the Raft log at all.

Measured with `examples/load.rs`: 3 replicas in one process, empty transactions, a development build, on
the same VM at a load average of 50 to 130. Offered 100,000 a second, it took 92,000 to 100,000 in each tenth
of 50 million, and 97,000 in the last. The waits (p50 from 19 ms to 4.2 s) followed the machine's load and
say nothing about the log.

Memory at this rate first passed 2 GB a replica, against stated bounds of about 1 GB.
[What a Raft entry costs](cost-of-an-entry.md) has the causes; it now levels off near 850 MB.

[Rows with random keys](rows-with-random-keys.md) has what writing the index costs now.

Keys are a hash's first 20 bytes, since what compaction writes follows the key's size. A collision takes
2^80 signatures, as for an Ethereum address, and costs only its maker a transaction.
