# Copies of the folders served beside the chain

- **Topic:** Restores and recoveries

**Found by** a model that tried suspected holes on real processes.

**How it showed.** Every host froze, copies of their disks were started elsewhere, and the originals woke. Both acknowledged transfers, and one withdrawal ID settled on each.

**Cause.** A lease was given to a history, and the copies have the same one.

**Fix.** Each store also names [one cluster as the lease's owner](../one-owner-for-a-lease.md), by a token that is never on a disk.

**Cost.** A group whose machines have all rebooted waits 25 s.

**Test.** `the_originals_serve_nobody_beside_their_copies_and_go_on_at_the_operators_word`.
