# Copied folders, late epochs and damaged marks

- **Topic:** Operating
- **Summary:** A nonce in the log tells it from copies of its disks, and a forced log records where it left its parent.

A model that tested [epochs](epochs.md) on real processes left five bugs open, and a sixth had been read from the code. In each, a fact was known somewhere but was not recorded or not used.

| Bug | Cause | Fix |
| --- | --- | --- |
| Replicas' folders were copied to new hosts, and the old hosts started again. `bootstrap --replace` stopped the old ledger, but the old log went on accepting sends that could never become final. | A copy of the log has the same history's name, so an epoch could not name one of the two. | The command first commits the epoch's nonce to its own log. A log that lacks the nonce of its last declaration stops. |
| The log died, and a copy of its disks sealed the same segment. A restore no longer read the dead log's last pieces. | A new leader compared only sealed segments with the manifest, so the copy went on in the same branch. | It compares the pieces of the open segment too, and takes another branch if it lacks any. |
| A log that was forced while the archive was away made the next restore ask for `--history`. | The log recorded nothing of where it was forced. | Raft already kept the entry that it jumped from, and the log now stores the time. The late epoch names that parent. |
| A damaged mark counted as void, so a restore listed a replaced history as the newest. | Nobody can decide such an epoch any more. | It counts as used if a history has run that only it begins. |
| `bootstrap` called a new, empty archive an old copy. | Its leaders number their epochs from 1 again, below the number in `bootstrap.json`. | That file also keeps the histories that its last epoch began. An archive that has them is not old. |
| `archive move` from a stopped drill's folder moved the real archive, if the chain was stopped too. | The two folders are equal. | With no log running, the command needs `--while-stopped`, and says whose archive it would move. |

## Options for the copied log

| Option | Why not |
| --- | --- |
| The old ledger tells its log to stop. | If only the ledger's folders were copied, or the names now lead to the new hosts, it would stop the real log. |
| The log stops when the ledger that it last heard has been replaced. | The real log may have last heard that ledger too, if it was cut off meanwhile. |
| The epoch records a position and the hash of the records before it. | Cuts fall on a fixed grid, so two idle copies can write equal records. The records are also dropped in time. |
| A log that finds records which it lacks begins a new history, as the ledger does. | Followers and wallets would see a recovery that no operator ordered, also after a harmless restart on old disks. |
| **A nonce in the log's state** | Chosen. It costs one Raft entry for each declaration. |

The first draft compared the nonces that the leader had read before it listed the epochs. A declaration in between would have stopped the real log, so it now takes a barrier and reads them again.
A log that later goes back to disks from before its declaration stops too, which is right, since it has lost records. A forced recovery lets it go on.

For the drill's folder, a marker that the drill leaves there was considered. A drill may run from the real folder, and a copy of the folder that never ran the drill would have none. A flag needs no guess.

The seeded search of epochs covers the damaged marks and the log's fork, and caught a mistake in the first: leaders still take such an epoch for void, so the hosts that it had named went on, while the next restore took them for stopped. They now have to be named again.
The changes also moved the search's random choices, and seed 1156 then found an older hole. A backup that was restored while the archive was away gave up every log of its generation that had ended by the backup's time,
even one that had run beside the backup's own. That now holds only for a generation with one log, or with no epochs. Otherwise the next restore asks.
The search has no copies of a running log, which have a test on real processes, and one in memory for the pieces.
