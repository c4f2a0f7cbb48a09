# Refusals are recorded when their block is sealed

- **Topic:** Operating
- **Summary:** An rpc node records each block's refusals when it seals it, on its disk and in the archive. The review follows those records' parents, and refuses a gap.

## The problem

A refused transaction is still validly signed, and only its tombstone keeps it from running. A restore undoes the tombstone, and often the reason for the refusal too. Release 0.5.0 had each rpc node
[search its stored blocks](bugs/refused-transactions-ran-after-a-restore.md) during the review. That had been patched three times, and two models still got a finally refused withdrawal paid, with no warning from `reopen`:

| Run | Why the search missed it |
| --- | --- |
| Every disk is lost, and the chain is restored from a healthy archive with no risky flag. Nobody resends anything. | The log had the payment, and the commit was not yet uploaded, so the rebuild judged the leg again. Blocks reach the archive only in runs of eight, after they are final. |
| Every rpc node keeps its disk, but its syncs take 500 ms. It showed in 4 of 4 runs with every process killed, 2 of 2 with a forced ledger, and 2 of 4 with the nodes left running. With sound disks and a power cut it showed in 2 of 3. | A node shows a block before it stores it, and up to 1,024 blocks may wait for the disk. The search read only files, and called its report whole. |

Both have one cause. The record was made after the answer, and nothing said where it should have ended. A third fault was found by reading: the ledger cut the hashes of earlier reviews at 262,144 before it left out those that were listed already.

## The options

| Option | Outcome |
| --- | --- |
| Void all old signatures, by a new chain ID or a jump in nonces. | It also voids lost final payments, and a new ID changes every withdrawal's ID. |
| Hold back each commit until its refusals are archived. | Exact, but an outage of the archive would stop payments at once, and a slow one would add to every wait. |
| Have builders or verifiers archive them, since they always seal before the commit. | Neither has keys to the archive, and a builder is not trusted. Neither can tell a first refusal from a copy of an included transaction, which takes the history. |
| Keep the old search, and add the sealed blocks as a third source. | It reads three objects for each undone block, and every included transaction once one refusal may be a copy. A node also trusts only its own catalog, so a new key loses everything. |
| One object for each node, written over with each seal. | Few objects, but a late put can replace a newer one, and a locked bucket keeps every version. |
| **One small record for each sealed block, on the node's disk and in the archive.** | Chosen. The seal is a whole proof before the commit, so the record is there before anybody needs it. |

## How it works, and why

**Either place is enough, and the node waits for one.** Without that wait, a slow disk beside an absent archive loses a refusal that was shown, and nothing can notice. With it, a block that refuses something is held back only while both are slower than a proof.

**Every block has a record, which names its parent.** So a lost record shows as a gap. All but the hashes is in the object's name, so a review lists a thousand blocks in one call, and fetches only those that refused something.
Names do not depend on the node, so the archive has one object for each block, with 32 bytes for each refusal. The block's own object in the archive is far larger, and stays for good.

**A record is made before the block's fate is known.** A rebuilt block may include for good what the lost one refused, and listing that would bar a payment that had been final. So the block of the higher epoch of the hold list wins, and a known head beats both.
Our first rule on paper was to take the one newest tip. A node that lags seals old blocks under a new epoch, and would have hidden every block after them. The search now leaves a block out only when it has a rival.

**Copies.** A copy of an included transaction is refused too. The node leaves out those that it knows to be copies. One that is still in doubt stays in, and the node writes a shorter record if the proof's time settles it.
If it does not, a lost final payment can get `refused_before` and has to be signed again, which is the safe side.

**The end is the hard part.** An archive that was away for the last minutes looks like one whose chain stopped then. Three things can show more blocks: the archived ledger's last commit, the last block that it opened, and the heads that surviving followers heard.
An opening counts only if the ledger ran on for 2 s, or a crash just after the builder's seal would look like a gap. With no surviving follower, `reopen` asks for consent, unless the operator's `--not-before` has vouched for the archive's end.
We considered only warning there, since that case is common after a total loss, and most such records are whole. But the node cannot tell, and a warning that scrolls by is how the first bug went unnoticed. Eleven of the first 79 restore tests that we ran met it.

**A lagging node counts as a gap too,** although the wait proves that it showed nothing beyond its record. The commit made the refusal final, and Harrowgate has told the bank of the denial.

**Harrowgate's leader searches,** and not each rpc node. Only one place can join several nodes' partial records, and it needs no rpc node to be up.

## What it replaces

- The nodes' search of their archived catalogs, and the rule that kept a catalog in the archive until the chain moved.
- The file of the last report. A restore leaves the journal where it is.
- The ledger's search of lost snapshots and entries for earlier lists. A block's record has what its amendment lists.
- The call by which `reopen` asked each node, and its warnings.

The reading of stored blocks stays, only to fill a gap. It covers the blocks of release 0.5.0, and those that a node fetched and never sealed. Such blocks are no longer read from the archive, so with every disk lost they are a gap.

## What it costs

Each sealed block costs an rpc node one append with a sync, and one put and one read at the archive. The journal takes 64 MiB of its disk at most.

## What went wrong on the way

- The followers' file of earlier heads was first a bare list, which the checksummed encoding does not take. Every follower that saw a restore panicked. The tests on real processes found it, and the unit tests could not have.
- At first two heads of one history could not both be right, so the higher won. A hostile builder could then have named a lost block as its head, and hidden the final ones with no gap. Every head now counts.
- At first one witness was enough, if it had heard any lost history late enough. Followers that were started empty for a review then counted as witnesses in the next, so restoring twice removed the need for consent.
  We found that by listing the cases again after the tests had passed. Each history now needs its own witness, until a later one has passed its review.
- At first a follower gave only the last head that it had heard. In a run of all the tests, the rpc node showed a refusal and the power went before the surviving verifier had that commit, so `reopen` saw no gap.
  Asking for every block in flight would have made a gap of nearly every crash. A verifier now also keeps the last block that it confirmed, which comes before the commit and a whole proof after the seal.
  That file was itself written over at first, because a restored ledger's blocks in flight can be confirmed in the instant before it drops them. The test of the fix caught that in its second run.
- At first any follower that had heard the history until the archive's end was a witness. A model that tested the release cut one rpc node off together with the archive, started only that one for the review, and got a refused withdrawal paid with no warning.
  A witness has to be something that the chain could not have run without. That is now every rpc node, or every verifier of a third of the participants. An rpc node that does not answer is a gap of its own.

## What is left

[The limit](../docs/limits.md#what-no-system-can-do): blocks of which no record is left. One review still lists at most 262,144 hashes, and refusals are free, so a flood before a disaster forces the operator's consent.
Whoever can write to the rpc nodes' part of the archive, or runs an rpc node, can have a waiting transaction refused during a review, as before.
The rules above on epochs, shorter records, witnesses and `--not-before` each let a refusal go missing, and [were replaced](a-report-could-hide-a-refusal.md).
