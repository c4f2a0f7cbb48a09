# Old IDs live in immutable runs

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

## What went wrong

- The first test of a wiped replica found an old ID missing. The Raft log still reached back to genesis, so the replica had replayed that, and the tool had put its IDs only in the tables. The tests now restore the aged chain first.
- A test that damaged "the large objects" missed the one with its ID, which lay in a run's short last part. It now finds the object by the row's key, and fails if the withdrawal gets any outcome meanwhile.

## What is left

- A restored ledger is slow with legs until it has its filters, and a replica reports itself ready meanwhile.
- A read that waits holds the machine's lock, so one unreadable object stops the whole replica, and not only that leg.
- A lookup reads one block for each run, which is about 20 after a year. Once the filters outgrow memory, each is a read of the disk. Nobody has measured that.
- Runs that have been merged stay in the archive, and no command lists those that no snapshot needs.
- Deposits' references and returns, and the list of segments, still grow in the store. So does a builder's copy of the fingerprints, which it fetches in the background.
- The tool ages only the IDs. It cannot add blocks, since each must derive.
