# What an edit costs

- **Topic:** Replication
- **Summary:** The ledger keeps to a beat, answers notices from memory, and keeps its lock off the path of each request.

**Problem.** With [notices](edits-on-notice.md), the ledger had become [the most costly role](the-cost-moved-to-the-replicas.md). On many machines, with 1,000 banks and 18,000 edits a second, each replica took 1.7 cores and wrote 55 to 66 MB a second, and an edit's p99 reached 1.8 s.

## The floor

These are estimates, in µs of CPU for one edit in a group of five, with warm caches.

| Work | Floor | Measured before, at 12,000 a second |
| --- | --- | --- |
| One request at one replica: a read, a write, JSON, and two updates to show | 15 | 150 |
| Applying, five times: about ten misses of the cache, three hashes, and 450 bytes of rows | 10 | 70, if a leg costs as much |
| Its share of 100 entries a second, with their syncs and feeds | 10 | 210, with compaction and the archive |

## The profile

This is `perf` with call graphs on a release build, on four cores of a very busy machine. No function had 5%. The shares are of one kind of thread.

| Thread | Share | Cause |
| --- | --- | --- |
| Banks | 15% | A write on notice read its own result back from the tables, on another thread. |
| Banks | 7%, and cold caches | Two workers woke for each request, and again for each of its replies. |
| Banks | 11% | Each request made a batch of its own, with three reads of the machine and a forward. |
| Banks, with 1,000 banks | 7% | A poll read 256 KiB of the disk for updates that were under a second old. |
| Applying | 12% | Waiting for an allocation to come from memory, one at a time |
| Applying, with 1,000 banks | The largest part, on many machines | Each write walked every token, twice, to learn whether there were two officers. |
| Applying, with 1,000 banks | 11%, and 18% to write it | Four times a second, a checkpoint encoded and wrote each bank's newest updates again. |
| Raft and syncs | | The lead builder called as soon as its last call was answered, and each call forced an entry. |

One cause shows in no profile of CPU. A token was remembered for 100 ms, so with 1,000 banks nearly every request read the machine, which is locked while an entry applies. The banks' threads could then work only while the applying thread did not.

## What was changed

| Change | Rule |
| --- | --- |
| The lead's calls are spaced | They leave 10 ms apart, unless a block has ended or a call has failed. Edits wait up to 15 ms for such an entry to take them along. |
| A beat for banks | From 400 writes a second, one worker reads the sockets every 4 ms and the other rests. Each round is one batch. |
| Results from memory | The machine keeps what its last 4,096 notices did, and one read answers all that an entry has passed. |
| One read for all tokens | Every token in use is renewed together, ten times a second. The approver's token has an index. |
| Fewer checkpoints | One comes each second, until 32 MiB wait. Each update is encoded once. |
| Reading ahead | A command's allocations are touched together first, and so are a feed's. |
| More recent IDs | The machine remembers 114,000 to 228,000, which is four times as many. By calculation, a command from a distant site missed them while a large block was filed. No profile showed that clearly. |

[An earlier entry](a-profile-of-the-replicas.md#what-did-not-pay-or-was-not-kept) gave up on a pool whose spare workers rest, because Tokio wakes nobody while a worker waits in its parking hook. On a beat that does not matter, since the other worker looks anyway.
One worker alone would have been simpler, and would have halved what a replica can take. A read of the disk pauses the beat, or each of its turns would last 4 ms.

Spacing the calls at the ledger's leader was the other design. It was only argued. A call would leave just before the builder heard of the newest notices, so an edit would wait for one more entry.

## Small verifiers cleared their memory again and again

At the reference load, page faults were 16% of the verifiers' samples, and giving memory back was 4% more. [A small verifier](idle-cost.md) returned its free memory four times a second, so each block ran on fresh pages. It now does so every 10 s.

## The result

One build had all these changes and [the joint check](checking-appends-together.md), and the other was the same code without them. They alternated three times on a 32-core AMD EPYC without AVX-512, with a new seed for each pair.
Two clusters ran at once, on 20 cores and on 12. Every run held its rate and passed its checks.

```sh
python3 scripts/highest_rate.py --seconds 22 --seed 820 --wallets 1000000 35000
python3 scripts/highest_rate.py --seconds 22 --seed 820 --confirmers 40 --wallets 400000 --edits 3000 --cluster "" 1500
```

| 35,000 sends and 12,000 edits a second | Without | With | Change of the median |
| --- | --- | --- | --- |
| Ledger, µs a send | 117.5; 116.8; 113.3 | 81.6; 86.1; 85.1 | **−27%** |
| Its banks' threads | 35.4; 37.5; 36.1 | 18.1; 19.6; 19.3 | −47% |
| Its applying and checkpoints | 25.5; 24.7; 25.4 | 20.7; 21.9; 21.7 | −15% |
| Its Raft thread and syncs | 29.5; 30.7; 28.5 | 21.0; 22.0; 22.0 | −25% |
| Log | 66.3; 62.2; 62.8 | 48.4; 50.6; 50.4 | **−20%** |
| Its workers, which check signatures | 40.4; 40.7; 40.3 | 27.8; 29.2; 29.0 | −28% |
| Cores in all, with the generator | 15.4; 14.5; 14.5 | 12.5; 13.0; 12.9 | −11% |
| An edit's p50, ms | 32; 28; 41 | 34; 36; 36 | |
| An edit's p99, ms | 121; 105; 150 | 75; 89; 103 | |
| Until accepted, p50, ms | 38; 32; 44 | 53; 57; 55 | **17 more** |

| The reference load, in cores | Without | With | Change of the median |
| --- | --- | --- | --- |
| Ledger | 2.76; 2.85; 2.77 | 1.79; 1.97; 1.94 | **−30%** |
| Log | 1.02; 1.01; 1.06 | 0.92; 1.00; 0.99 | Within the noise |
| Verifiers | 3.06; 2.62; 2.75 | 2.31; 2.42; 2.32 | **−15%** |
| All nodes | 7.9; 7.6; 7.5 | 5.9; 6.5; 6.2 | −18%. **The target of 4 is missed.** |
| Memory as PSS, GiB | 7.0; 7.0; 7.1 | 8.2; 8.2; 8.2 | **1.2 more,** of which 0.9 is the verifiers' |
| An edit's p50, ms | 18; 18; 25 | 26; 27; 27 | **8 more** |
| An edit's p99, ms | 107; 103; 162 | 79; 90; 82 | |

The changes were not timed one by one, so only the threads tell them apart. These runs have 40 banks, and show nothing of what was done for 1,000.
On many machines, a build with the spacing, the beat, the results from memory, the reading ahead and the approver's index took 1.20 cores for each replica, where 1.66 had been needed. Those machines had other processors.

**A wasted run.** The first comparison built both commits in one target folder. Cargo took the second for fresh, so one binary was compared with itself. Its ledger varied by up to 11% between runs.

## What stands in the way

| Limit | Measurement | What would move it |
| --- | --- | --- |
| The applying thread | At 150,000 a second with 1,000 banks, before the later changes, it was busy for 0.49 s of each second at one site and 0.8 at three. It had a core for only 0.35 to 0.39. | Its profile is flat, and mostly waits for memory. Huge pages from the start, and encoding and hashing history on a second thread, are untried at this size. |
| The commit of a large block | It took 0.17 to 0.19 s with 24,000 legs, with the confirmations. The machine is locked while the legs settle. | Writing the banks' updates beside the machine. That stall is still there. |
| Entries | At the reference load, the two groups' Raft threads, syncs and workers take 1.9 cores, for about 200 entries a second. | Half as many entries, for 10 ms more of each wait, or [one message](a-profile-of-the-replicas.md#what-is-left) for probes, heartbeats and ticks |
| Forty verifiers | They take 2.3 cores, or 39 µs for each transaction. Signatures and Keccak are about a third. | Larger batches, which standbys would have to allow for |
| A bank's request | About 55 µs an edit is left, against a floor of 15. A third is the socket and the listener, and 8% is budgets. | |
