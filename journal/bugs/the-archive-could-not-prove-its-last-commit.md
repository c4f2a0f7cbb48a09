# The archive could not prove its last commit

- **Topic:** Restores and recoveries

**Found by** a model that read the code, and shown on real processes by another, in six runs of six.

A payment was final in block 17, the last to commit. Eight seconds later the followers' disks and two of Harrowgate's were lost. `reopen` said that the record had no gap up to block 23, and the payment expired.

The archive has Harrowgate's commands and not their results, and a commit may have been rejected. So the search trusted only the parent of the last one. And `reopen` named the last block that had been *sealed*, which says nothing of what runs again.

| Option | Verdict |
| --- | --- |
| Replay the lost history in the search | The carry-over has one, but only one leader runs it, and only once. A second takes as long again, and fails when a snapshot is lost. |
| Have the rpc nodes archive each signed head | It proves a commit within milliseconds, but adds a writer and an object for each block. |
| Add the head after a piece's entries | Older releases skip it, but two leaders could then store different bytes under one name. |
| **Put the leader's committed head in each piece's name** | **Kept.** It needs no call, and one listing gives a proof for every two seconds, so a lost record in the middle costs only the blocks after it. |

`reopen` now also names the last block that runs again.

**What is left.** If every host is lost within two seconds of a commit, no proof of it survives, and its payments expire. `reopen` says so first.

**Test.** `the_archive_alone_proves_the_last_commit_and_what_was_in_flight_expires`.
