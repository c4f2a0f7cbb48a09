# A commit of 64,000 legs

- **Topic:** Legs and the hold list
- **Summary:** A commit carries no legs, settles them at once, and writes their records in slices.

**Problem.** At 400,000 tx/s Harrowgate holds 32,000 legs a second and commits 64,000 at once, beside 12,000 edits a second. An edit should be answered within
100 ms at p99. A stall of S ms every 2 s gives a p99 of about S, since the usual answer takes as long as the 20 ms that p99 leaves out. So the budget for
everything that a commit makes an edit wait for is under 1.5 µs a leg.

## Roofline

On the test machine a miss of the cache costs about 200 ns, because it is virtual and most misses walk two page tables. Counted for each leg:

| Work | Before, in the entry's path | Least that must be there |
| --- | --- | --- |
| The leg in the Raft entry: sent twice, synced, decoded | 130 bytes, and two allocations | None: every replica has it in the hold list |
| Its allocation | Three misses in a row to find it, and two more to mark it unsaved | One miss, which can overlap with others |
| Two updates: encoded, copied, hashed | 220 bytes | The same, about 0.3 µs |
| Its settlement, its ID in the index, the submission's copy, leaving the list | Four misses, and 270 bytes | None |

So the floor for settling at once is about 0.4 µs a leg, or 25 ms.

## Slices

The plan was to decide in one entry and to settle in slices. Every read, edit, hold, freeze and checkpoint would then have had to add what was still owed. Worse, an edit between two slices
gets an update whose running balances show half a block, and the places of the later updates are not known until their legs have been resolved. The roofline says that this is not needed: what
can be observed is the cheap part. So the cash, the allocations and the updates change in the deciding entry, and only the *records* are written in slices. Until then the legs simply stay in the
hold list, which is already checkpointed and already makes their IDs count as used. The two reads that want those records wait for them.

## Measured

`ledger_load 400000 12000 64000 30`: three replicas and the client in one process, on a quiet machine of 8 cores. One run each.

| Version | Edit, p50 | p99 | Longest | Submit to reply, p50 |
| --- | --- | --- | --- | --- |
| Before | 13 ms | 453 ms | 612 ms | 493 ms |
| No legs in the entry, and two slices with each command | 14 ms | 248 ms | 418 ms | 218 ms |
| All of the changes below too | 12 ms | 69 ms | 176 ms | 190 ms |

The second row was a surprise. A profile showed the machine busy for 100 ms and more after each commit: the commands that had queued behind it each did their two slices, so the edits among them
waited for nearly all the slices anyway. **Slices must be paced by time, not by commands.** The ledger's own time is deterministic, so that is what paces them.

The same profile was led by misses, and these came with it. They were not timed apart, and the last row's client also states the time in its command IDs, which the others did not.

| Change | Why |
| --- | --- |
| A held leg remembers where its allocation lies in memory | A loop that only looked allocations up had been meant to overlap the misses. It did not: each lookup's three misses depend on each other, and it took 30 ms a commit. |
| A hold writes no row | What is held follows from the list, so a load adds it up. That halves the rows. |
| The table of open allocations has no index in memory | It is read only at a start. Its index was the second largest cost of the applying thread. |
| Builders' sources are read 4,096 at a time | After a commit, one read of 64,000 held the machine's lock. This run has no such reader, so it is argued. |

Most of the 190 ms that is left between a submission and its reply is the fold, which is a chain of Keccak hashes on one thread, and holds up nobody else.

## Edits a second

A client that sent only edits, in batches of 400, reached 105,000 a second on that machine, with three replicas as processes. The applying thread was the limit, and a quarter of it went in
learning that a command ID was new. The receiving replica had looked each one up already, to answer resends. So it now says how far its history reached then, and the machine looks only among
the IDs that it has recorded since, in memory. That set is a cache and not state: a replica that has just started asks the index, and gets the same answer. Legs' IDs go the same way, which matters once
the index no longer fits the cache and a lookup reads the disk.

After 150 s that run fell to 65,000 a second, when the machine began to delete the index's entries for expired commands. It did that itself so that all replicas' tables would be equal.
But nothing reads those entries, if the time is checked first. Each replica now deletes them after its checkpoints.

## The other stall

On separate machines at 170,000 tx/s, before these changes, edits took 762 ms at p99. No entry there took over 250 ms to commit, yet 2% of the calls took longer than that, and up to 1 s. That leaves the wait
for the builder, which followed each of 114 wrong predictions. They came by chance, and at that rate the builder needs hundreds of milliseconds to catch up after one. The wait is there for a bank that
*keeps* forcing round trips, so it now begins with the third wrong prediction since the builder last caught up. Such a bank gains two round trips. Waiting only for the banks of the misjudged leg was ruled out on paper:
chance hits the largest banks, which also make most of the edits. **The gain has not been measured at that rate.**

## What statements' fields cost

From protocol version 4, each settled update names its wallet and its transaction. That is 54 bytes in each of two updates, or 7 MB for such a commit.
`ledger_load 400000 12000 64000 24` ran on eight cores of an AMD EPYC whose other cores ran other clusters, with a switch that left those fields out. The order was with, without, without, with. Each run had about eight commits.

| | An edit, p50 | p99 | Longest | Submit to reply, p50 |
| --- | --- | --- | --- | --- |
| Without the fields | 12, 13 ms | 50, 57 ms | 97, 104 ms | 167, 181 ms |
| With them | 13, 12 ms | 89, 63 ms | 195, 106 ms | 199, 183 ms |

So they add about 7 ms to an edit's p99 in one pair, and 39 ms in the other, whose run had one much longer stall. Both stay within the 100 ms. This load has no refused legs, so `denied` updates were not measured.

## Not done

**A view that needs no lock.** Readers now wait 30 to 45 ms once a block, which is no longer than the edits do, and no profile showed the lock.
