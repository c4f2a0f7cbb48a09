# A recovery refuses what it cannot prove

- **Topic:** Operating
- **Summary:** Ending a review expires every old record, but for an unbroken run of blocks that are proved to have been final. It holds on every chain.

## The problem

A restore or a forced recovery undoes blocks, and the log may still have their transactions. One that a wallet was told had failed must never succeed. So far we [recorded each refusal](recording-refusals-at-the-seal.md), and let everything else run again.
Safety then needs complete evidence, so each missing record, silent node or full list could pay twice. Four rounds of fixes each added a witness, and each time testers found another hole.
The last three were [a second recovery](bugs/a-second-recovery-spared-new-payments.md), [an early search](bugs/an-early-search-refused-final-calls.md) and [an unproved commit](bugs/the-archive-could-not-prove-its-last-commit.md).

## The options

A model tried every history of two transactions and two recoveries, with any records lost and a follower that lies. The table has what a transaction had been told before it succeeded with another result. "Caught" is a call that had succeeded without its inner payment.

| Rule | States | The restored log has it | Resent, with `acceptBefore` | Resent, without |
| --- | --- | --- | --- | --- |
| Record refusals, and run the rest | 872,175 | Refused, expired, reverted, caught | All four | All four |
| Refuse all that is old | 57,035 | Nothing | Nothing | All four |
| **Refuse all that is old, but for a proved run of blocks** | 98,424 | Caught | Nothing | All four |
| The same, by hash and only for the same result | 91,993 | Nothing | Nothing | All four |

The second voids every final payment of the lost period. The fourth needs a digest of each call's effects, which [came later](a-caught-failure-after-a-restore.md), for calls alone. Demanding the same block hash cannot work: the first new block names the recovery, and one lost top-up would void every later payment.
In the model, trusting an unproved head, using an older history and skipping the wait each brought a bug back. The last column cannot be emptied, since bytes of which no record survives look exactly like a new payment.

The rule has four parts.

1. **The fence.** Ending a review moves the deadlines' mark to that moment. Execution already refuses what is behind the mark.
2. **The grant.** It spares an unbroken run of undone blocks from the restored head. Each must have a whole record whose hashes are on the list, and the last needs Harrowgate's own word that it committed.
3. **Once.** Only the last history that was open counts. The grant is proposed with the reopening, and replaces any earlier one.
4. **The wait.** Bytes that were signed with an `acceptBefore` before the old hosts stopped are not accepted again.

## What is built

Parts 1 to 3 hold under `Fork::Grants`. No chain reopens below version 7, but for a devnet from before release 0.4.0, which has no second officer to take it past version 5. Part 4 is a check at admission.

| Where | Job |
| --- | --- |
| `ledger-rules/src/holds/deadlines/restored.rs` | Applies `Command::ReopenWith`: the fence, and the grant |
| `refusals/src/evidence/grant.rs` | Chooses the last granted block, with no I/O |
| `ledger/src/undone/search.rs` | Says which blocks' hashes are all listed, and fetches what the last had postponed |
| `Searches::ending` | Takes the last search's grant, and refuses one that is shorter than `reopen` showed |

It replaced the proposal of `LostDeadlines` at each search, `Ledger::lacks`, the followers' marks, `last_committed` across histories, and the listing of postponed calls by each search. The old command's rule stays, for version 6's entries.

**What it costs.** Payments that were in flight at a recovery expire even if they had time left. So do final ones past the last proof, past a lost record, or in a history before the last open one. After a total loss that is the archive's lag: three blocks of 1 s in the one run that we looked at.
Each piece's name is about 90 characters longer. No hot path has changed.

**What we learnt.**

- **A position needs a time from the same block.** We first bounded the spared records by the proof's time and the clocks' skew. Seed 21 of the simulation then expired a final payment, since the log's clock had been further ahead. The bound is now the later of that time and the block's own timestamp.
- **"The last history that was open" has to be inferred.** Counting only the very last one would void every final payment whenever an operator repeats a restore. So a history counts as open once any source shows a block that it made, and it counts at all only if Harrowgate's own word names it. One that opened and left no trace is covered only by `--confirm-end`.
- **A follower that lies can still fill a hole** with an empty record, if nobody else has that block's. It cannot lengthen the run, or void it by inventing a history.

## How it is tested

- `seeds_pay_nothing_that_had_failed_whichever_records_and_proofs_a_restore_lacks` runs the real builders, ledger and `Evidence`, with nonces, queues, deferred calls and bad clocks. It loses 15% of the records and proofs. The log is whole there, and there is one recovery.
- `only_final_blocks_of_the_last_open_history_are_granted_and_all_of_them_if_nothing_is_lost` tries 5,000 seeds of up to four histories, with lost records and a liar, on `Evidence` alone.
- `tests/planted-bugs/reviews` removes each part. We ran 15 of its 16 removals, from one build with a switch for each, and left out the wait's. The simulation's seeds caught four: no fence, the wrong clock, no grant, and a grant past a lost record. The seeds of `Evidence` caught an unproved head and an older history. Only scenarios and unit tests caught the other nine.
  Two of those were first missed. Their scenario had forced a ledger that had yet to apply any command, and that put up no fence.
- The search that joins the two, with a log that loses records, full lists and two stores, is still to be written.

## What a tester found in it

A model that had not written the change tried it on real processes, and showed three bugs, which are fixed:
[a payment that a forced log had lost](bugs/a-backup-brought-back-what-a-forced-log-had-lost.md), [a call that waited where the log ended](bugs/a-final-call-at-the-end-of-a-restored-log-expired.md) and [a resend during the review](bugs/a-resend-during-the-review-expired.md).
By our reading the first two are older than the fence, and the third came with it.

## From chains with deadlines to every chain

The fence was first built only where there were deadlines, since the mark was there already. Extending it deleted the test for whether a lost history had had a limit, the followers' marks that served that test, the refusal of a first limit during a review, and the rule by which version 5 reopened once every token was new.

| What stood in the way | What we did |
| --- | --- |
| Nothing keeps Harrowgate's clock near the log's on a chain with no limit. | The search asks the log for its time, and the grant carries the difference. The log's report would not do, since it may come while the ledger is at version 6. If the log is silent, the two clocks are taken to agree, so that banks need not wait for it. |
| A mark would give the chain cut-offs, orders and searches after a forced log for good. | The ledger forgets the fence once a block has committed that began past it. |
| Such a chain took sends during a review. | We first put the fence where the review began, and **that was a mistake.** |

A model tried that form on real processes. A wallet sent a final payment again during a review, the ledger was forced once more before that review ended, and the second fence expired the payment for good.
Keeping the first review's start would not be safe. The ledger may have reopened in between, and been forced back to a disk from before that, and nothing can prove that it had not.
So **no chain takes a new send during a review, and the fence lies at the reopening.** The heartbeat says that Harrowgate is closed.

The first form also failed 21 tests of real processes, nearly all because they reopened an earlier release's backup without activating, or expected a payment in flight to be made. They now activate, and expect those payments to expire.

## The wait

Making every send wait 65 s would stop stock wallets for nothing, since their bytes have no `acceptBefore`. Old bytes of the client packages have one below the recovery's time plus 60 s and the clocks' skew, so only those are turned away.

| Option | Verdict (argued) |
| --- | --- |
| Reject them as `expired` | The wallet would hear at once. But a node that has not heard of a forced log could accept the same bytes, after another had called them dead. |
| Refuse them in execution | That is exact, but each transaction would have to keep its signed time, and each block the last recovery's. |
| **Shed them until their time has passed** | **Kept.** It promises nothing, so it cannot be wrong. A payment that was in doubt across a quick recovery waits up to 65 s for its `expired`. |

It applies where the log may have lost records whose outcome was final: after a restore, and with deadlines after a forced log. A recovery that waits out the lease begins to serve a minute after the old hosts have stopped, which leaves only the skew uncovered.

## A full list

The list used to take the newest refusals first, since a wallet is likeliest to resend those. Under the fence that is the worst order for final payments: one flood anywhere leaves the oldest block unlisted, and so nothing is granted.
A forced ledger has kept its log, where the fence stops all that is unlisted. So there the oldest blocks now come first, and a flood costs only what follows it. After a restore the order stays, since the log has at most a few blocks past the head.

## What remains

- Bytes with no `acceptBefore` can run if they are sent again after the log and every record have lost them. So can those that [a full list](recording-refusals-at-the-seal.md) has no room for, with the operator's consent.
- A final payment that the restored log lacks cannot be sent again once its `acceptBefore` has passed, so its payer must sign a new one. A model showed that with both client packages. We built none of the remedies below.
- On a chain with no limit whose log is silent at the reopening, the fence goes by Harrowgate's clock. If the log's is further ahead than the outage was long, its last records pass the fence, and only the list stops them. If it is behind, new payments expire until it gets there.
- The list still grows at each search, so a refusal of a block that was rebuilt can be listed before the archive shows its rival.

| Remedy for those bytes | What stands in its way |
| --- | --- |
| Let in whatever was signed for the lost period, unless it is listed | A node rejects late bytes with no record, and their wallet has then paid by another. Those would run. |
| List each final hash that has an `acceptBefore` | The packages sign one into every payment. That is 4.8 MB a second of records at 150,000, and the list is full after two minutes at 1,500. It would also be the first entry that permits, so one rpc node's false record could make an expired payment. |
| The same, from stored blocks that are checked against a proved header | That is safe, and is the one to build. It needs the lost blocks' bodies at the leader, a list that spans many blocks, and nodes that withhold `expired` until that list is final. |
