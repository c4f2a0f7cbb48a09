# One owner for a history's lease

- **Topic:** Operating
- **Summary:** A group that cannot show that it is the one which last held the lease bids for it, and waits 25 s for a running owner to answer.

## The problem

Copies of a group's folders have its history, so the store renewed both. A model that tried this on real processes settled one withdrawal on each side in 3 of 7 runs. [The first fix](bugs/nothing-noticed-a-copied-cluster.md) only made `kestrel status` fail.

Nothing on a disk can tell a copy from its original. Only memory can, and a reboot loses that. So whatever a copy must do, a group must also do after all its machines have rebooted.

## The options

Only the last was built. The others were rejected by argument.

| Option | Verdict |
| --- | --- |
| Name the hosts or the folders in the grant | A copy of a whole disk has the same machine ID, paths and inodes. |
| Both stop when they see each other | Both serve until then, and a copy that is started by mistake stops the chain. |
| The last to start wins | That copy would then take over, with old data. |
| Commit a nonce in the Raft log, and compare it with the store's | It shows that a copy is old, but not whether anybody else runs. Two that start together would both pass. |
| Treat each start after a reboot as a takeover | It is the only rule that also covers an owner which reaches no store. But every power cut would stop the chain for 11 minutes more. |
| **Bid, and wait for as long as an owner with a store needs to answer** | Taken. |

The object that names the owner is created only if absent, so the bidder and the owner cannot both win, however late either is. The wait decides only whether an owner that has lost can still be serving.
It renews every 10 s, and gives up its lease after a pause of 10 s, so the wait is the sum of those, 2.5 s for the look, and a tenth more. With a lease of under about 13 s the wait is the whole lease, and nothing is left.

A process that restarts finds its group's token in `/dev/shm`, and a replica with a new disk gets it from its peers. So neither waits.

## What the first drafts got wrong

- The owner was known by the number of its object. A reply that was lost, or a crash just after the put, then locked the whole group out of its own lease.
- A lender from the other group vouched for the borrower's cluster by its own lease. If two clusters start together, each can win one group, and both would then have lent to the other.
- A replica that had been beaten bid again after a while. Stale originals would then take over whenever the chain was down for 25 s. They now need `confirm-epoch` or a restart.

It deletes the leaders' lookout for twins, which read an object every 2 s.

## The cost

- A group whose machines have all rebooted, or whose folders have all moved, serves 25 s later. So does a group of one in a container that loses `/dev/shm`. Such a group must reach a store itself, and cannot borrow that first lease from the other group.
- A renewal makes one more listing and one more read.
- If two clusters start within a few milliseconds of each other, one may get the log and the other the ledger. Neither then finalizes a block, until the operator has chosen.

## What is left

An owner that reaches no store cannot hear a bid, and serves out its lease beside the copy. To the copy, that owner looks exactly like one that has lost power, and to the owner it looks exactly like an outage of the archive.
A rule for every such copy costs either 11 minutes after each power cut, or a chain that stops within seconds of losing its archive, which a short `lease` gives today.

We took that for the end of the matter, but a model that read this entry found a cheaper rule for most copies. Equal addresses prove nothing, but different ones do. The owner's object could name the group's addresses, and a bidder that shares none of them would wait out the whole lease, unless the operator gives `--old-hosts-off`.
A power cut would then cost no more than now. The owner would have to renew that object as its members change. This is not built, so the bug stays open, and `tests/known-issues` shows it.

Each store decides by itself. So if the originals reach only one of two stores, and the copies only the other, both serve until the link is back. A model that tested this showed it in 2 of 2 runs.
The fix left to try is that a bidder must win in both stores, as a takeover must, or have the operator's word that one is gone. A power cut while one store is away would then need the operator.

A clone of a running machine's memory has the token too, and nothing notices it.

## How it is checked

`no_look_that_begins_after_another_copy_has_won_gives_the_lease` runs four copies on 2,000 seeds, while calls fail, wait or land late. `losing_every_disk::copies` runs real processes.
