# Old IDs live in immutable runs

- **Topic:** Operating
- **Summary:** Rows that only grow move to immutable runs, which are archived once, and which a replica uses before it has fetched them.

## The problem

Harrowgate keeps some rows for good: the ID of each settled leg and undated command, each ended allocation, each header, and the index of its history. They all lay in the replica's store.
So each snapshot held all of them, a restore read that twice and loaded it, and a wiped replica copied it before it voted.

A model that stressed release 0.5.0 measured 4 s for a snapshot of 74 MB, and the manual had 3 s for each million IDs. At 30,000 transactions a second the tables gain about 270 million IDs, or 14 to 20 GB, a day.
It estimated that a restore takes 18 minutes longer for each day of the chain's life, so two hours within a week, and that a wiped replica copies 5 to 7 TB after a year. The snapshots also cost four times the entries to upload, for ever.

## The options

Only the last was built. The figures for the others are arithmetic, for a year with 100 billion IDs.

| Option | A restore after a year | Why not |
| --- | --- | --- |
| Date the IDs, as commands' are, and refuse old ones by rule | Flat, and the disks are flat too | A withdrawal's ID is a hash of the sender and a reference that the wallet chooses, and the promise is that it never settles twice. A date would need a new gateway call, and every wallet with an undated reference would still add a row for good. It also does nothing for headers and for the index of history, and an old allocation could no longer say why it had ended. It would suit as an addition, for those who want smaller disks. |
| Archive the store's own files once each | 5 TB at 1 GB/s, so 83 minutes | It saves the loading, but the store cannot open without every file. Compaction also rewrites them, and each replica's differ. |
| Keep old IDs only in the archive | Flat | Every leg would wait for the archive in normal running. |
| Cut the runs by a replicated rule, so that each replica writes the same bytes | As below | It saves the download, but every replica would do every merge, and a wiped one needs the download anyway. |
| **The leader freezes rows into runs, and each replica fetches them** | Flat, but for 200 GB of filters | Built |

## The design

The runs lie under the tables' interface, so the rules did not change. They gained one command, which edits the list. Each replica decides for itself when to delete its hot copies, and records under which runs it did.
It goes on reading those until it has their successors whole, so neither a new run nor a merge makes a leg wait.

This is sound only because such a row never changes. The ledger's tests now fail any command that changes one, or reads a range of them.

| Choice | Instead of | Why |
| --- | --- | --- |
| A run is one sparse file, and each block has a checksum seeded by its place. | A file for each object, and a record of which have come | A year has 300,000 objects. And a hole, a torn write and a bad sector become one case, with nothing to recover after a crash. |
| A miss fetches its whole object from the archive, or just its block from a peer. | A Merkle tree of pages, as the rpc nodes' index has | The archive is not trusted, so a range needs a hash of its own. Every object is wanted in the end anyway. |
| Rows are in the order of their keys, and each part has its own filter. | The order of their hashes, with one filter | A backup must give each table in order. A merge needs only one part's filter in memory, and tables with rising keys need no filter read for a new key. |
| The filters are objects of their own. | Keeping each in its part | They are 6% of the bytes, and all that a new ID needs. |
| Filters are read with `pread`. | `mmap` | It needs no `unsafe`, and a bad sector is an error and not a signal. It costs a system call for each run. |
| A restore keeps its snapshot's list, and drops the later entries' changes to it. | Replaying the list too | Those rows are hot after the replay. So an older snapshot gets round an object that is lost. |
| A read that cannot get its row waits. | Counting a filter's "perhaps" as "settled" | Replicas would differ once the object was back. |

## What it gains

The test `times_at_an_age` stops a real chain of three ledger replicas, gives it the IDs, and lets it store a snapshot on SeaweedFS. It then destroys every folder, restores the chain, and wipes a follower. After each step a new withdrawal must settle, or an old one be refused.

These are test builds at optimisation level 1. The two ran side by side on four cores of a machine with a load of about 55, and not alternately on a quiet one. The earlier build also lacks the other changes of the same days. Every run of that series is here.

| | Before, 3 million | Before, 30 million | With runs, 3 million | With runs, 30 million |
| --- | --- | --- | --- | --- |
| Both groups restored, s | 5.3, 4.3 | 25.6, 18.2 | 2.3, 1.3, 1.2 | 1.8, 1.3, 1.2 |
| The next payment final, s | 16.4, 12.3 | 44.7, 32.0 | 12.4, 11.5, 9.5 | 13.1, 11.7, 9.6 |
| Every replica has every ID, s | 17.3, 13.3 | 45.7, 32.8 | 13.2, 12.7, 10.5 | 16.1, 14.9, 12.3 |
| A wiped replica ready, s | 0.9, 1.1 | 3.0, 2.5 | 1.4, 1.8, 0.9 | 1.9, 1.4, 1.5 |
| Checking a new leg, in calls of 64, µs | 30.7, 15.9 | 27.2, 26.8 | 34.2, 17.3, 24.8 | 31.2, 40.5, 21.7 |

So a restore gained 0.7 to 1 s for each million IDs, and now gains nothing that we can measure. We had expected the manual's 3 s, which was taken with a store that throttled. A wiped replica gains little at these sizes, since a gigabyte crosses loopback in two seconds.
The noise hides any change in a leg's cost, and one of our runs was the slowest of all. These chains had only two or three runs.

### At 300 million IDs

A release build later ran once at each size, on 32 idle cores with SeaweedFS. [The manual](../docs/replication.md#old-rows) has the table. Each old ID that the tool had planted was still refused, after the restore and at the wiped replica.

| From 3 to 300 million IDs, and 2 to 10 runs | Ratio | Why it grows |
| --- | --- | --- |
| A wiped replica is ready | 1.06 | |
| The next payment is final | 1.6 | `reopen` waits up to 3 s to hear of a lost object, and the fetch competes for the disk. |
| A leg's check | 1.9 | About 2 µs for each run, which is one system call |
| The same, with nothing cached | 2.6 | About 26 µs for each run |

We did not cap a replica's memory. The tool instead drops the runs from the kernel's cache 20 times a second while it times legs, which is worse than any cap that the filters fit in. The restore ran with the cache.

A lookup first asks for each run's block of filter with `RWF_NOWAIT`, which starts the read if it is not cached. So the disk gets them all at once, where each had waited for the one before. We did not time the earlier code.

After a year there are about 20 runs, and the filters of the six largest would not fit in memory. At about 250 µs a leg, one thread would screen 4,000 legs a second, where that load has 3,000. So the next step is to screen a large call on several threads.
Each replica fetched 240 MB a second, four objects at a time. A year's filters would take 14 minutes at that pace, which leaves no slack in the target of 15.

## What went wrong

- The first test of a wiped replica found an old ID missing. The Raft log still reached back to genesis, so the replica had replayed that, and the tool had put its IDs only in the tables. The tests now restore the aged chain first.
- A test that damaged "the large objects" missed the one with its ID, which lay in a run's short last part. It now finds the object by the row's key, and fails if the withdrawal gets any outcome meanwhile.
- A type of the new crate shared its name with one in `state`, and so failed the check of formats, which follows types by name.

## What is left

- A restored ledger is slow with legs until it has its filters, and a replica reports itself ready meanwhile.
- A read that waits holds the machine's lock, so a loss that [parity](bugs/parity-for-old-ids.md) cannot mend stops the whole replica, and not only that leg.
- Runs that have been merged stay in the archive, and no command lists those that no snapshot needs.
- Deposits' references and returns, and the list of segments, still grow in the store. So does a builder's copy of the fingerprints, which it fetches in the background.
- The tool ages only the IDs. It cannot add blocks, since each must derive.
