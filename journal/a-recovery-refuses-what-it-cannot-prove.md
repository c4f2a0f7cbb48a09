# A recovery refuses what it cannot prove

- **Topic:** Operating
- **Summary:** Ending a review expires every old record, but for an unbroken run of blocks that are proved to have been final. It is built for chains with deadlines, and the remaining steps are listed.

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

The second voids every final payment of the lost period. The fourth needs a digest of each call's effects, which is step 4 below. Demanding the same block hash cannot work: the first new block names the recovery, and one lost top-up would void every later payment.
In the model, trusting an unproved head, using an older history and skipping the wait each brought a bug back. The last column cannot be emptied, since bytes of which no record survives look exactly like a new payment.

The rule has four parts.

1. **The fence.** Ending a review moves the deadlines' mark to that moment. Execution already refuses what is behind the mark.
2. **The grant.** It spares an unbroken run of undone blocks from the restored head. Each must have a whole record whose hashes are on the list, and the last needs Harrowgate's own word that it committed.
3. **Once.** Only the last history that was open counts. The grant is proposed with the reopening, and replaces any earlier one.
4. **The wait.** Bytes that were signed with an `acceptBefore` before the old hosts stopped are not accepted again.

## What is built

Parts 1 to 3 hold under `Fork::Grants`, on a chain that has deadlines or whose lost history had them. One that had turned them off before the restored head counts as having none. A fenced chain does not reopen below version 7.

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
- **A chain that has turned its deadlines off still has a mark.** We first fenced every chain that had one, and would have expired the payments in flight on chains that promise to wait. The search now asks whether any limit of the lost period could reach past the head.
- **A follower that lies can still fill a hole** with an empty record, if nobody else has that block's. It cannot lengthen the run, or void it by inventing a history.

## How it is tested

- `seeds_pay_nothing_that_had_failed_whichever_records_and_proofs_a_restore_lacks` runs the real builders, ledger and `Evidence`, with nonces, queues, deferred calls and bad clocks. It loses 15% of the records and proofs. The log is whole there, and there is one recovery.
- `only_final_blocks_of_the_last_open_history_are_granted_and_all_of_them_if_nothing_is_lost` tries 5,000 seeds of up to four histories, with lost records and a liar, on `Evidence` alone.
- We have not yet planted the removal of each part to see these catch it.
- The search that joins the two, with a log that loses records, full lists and two stores, is still to be written.

## What a tester found in it

A model that had not written the change tried it on real processes, and showed three bugs, which are fixed:
[a payment that a forced log had lost](bugs/a-backup-brought-back-what-a-forced-log-had-lost.md), [a call that waited where the log ended](bugs/a-final-call-at-the-end-of-a-restored-log-expired.md) and [a resend during the review](bugs/a-resend-during-the-review-expired.md).
By our reading the first two are older than the fence, and the third came with it.

## The steps that remain

Each can land by itself, in this order. A chain that is restored at version 5 or 6, and has no deadlines, still reopens by that version's rules until the first.

1. **Fence every chain.** This was built and then held back: see below.
2. **The wait.** It need not be 65 s for everybody. Old bytes have an `acceptBefore` below the time at which the old hosts stopped, plus the packages' 60 s and the skew. Rejecting just those holds new sends back for the skew alone, and stock wallets not at all. That time is the end of the lease's takeover, and not `forced_s`.
3. **A revert comes back as a failure that spends its nonce.** Today it is refused if it would succeed, which takes its sender's later final payments with it. `Executor::install` can raise the nonce, but past state, traces and the outside EVM all replay included transactions, and must learn the rule too.
4. **A digest of each call's effects,** which ends [the caught failure](a-caught-failure-after-a-restore.md). It must cover the coin that a call moved as well as its logs, and receipts do not have that. Gas is no stand-in, since a payment of coin costs the same whether or not it fails. At 30,000 calls a second the digests take 1 MB a second, so they need a journal and a list of their own, or they would push real refusals out.
5. **List once too.** The list of refusals still grows at each search, so a refusal of a block that was rebuilt can be listed before the archive shows its rival. With the fence on every chain, a forced ledger needs only the granted blocks' hashes, and no consent.

## The fence on every chain, and why it is not merged

The branch `recovery-fence` has it, in about 120 lines, and deletes the test for whether a lost history had deadlines. No chain reopens below version 7 there, but for a devnet from before release 0.4.0, which has no second officer to take it past version 5.

| What stood in the way | What we did |
| --- | --- |
| Nothing keeps Harrowgate's clock near the log's on a chain with no limit. | The search asks the log for its time, and the grant carries the difference. The log's report would not do, since it may come while the ledger is at version 6. |
| A mark would give the chain cut-offs, orders and searches after a forced log for good. | The ledger forgets the fence once a block has committed that began past it. |
| Such a chain takes sends during a review. | We put the fence where the review began. **That was the mistake.** |

A new seeded search with no limit and 15% of the evidence lost passed. The whole suite then failed 21 tests of real processes.

| Tests | Where they stand on the branch |
| --- | --- |
| Those that restore an earlier release's backup or archive, in `leaving_version_*`, `upgrading`, `converting` and `lost_objects` | They pass, once. They now activate first, and three expect the payments in flight to expire. No second reader has seen those changes. |
| `a_refusal_outlasts_every_disk_although_its_commit_was_not_archived` | It passes, and now expects `expired` where it saw `refused_before`. |
| `the_archive_alone_keeps_an_expiry_when_a_recovery_undoes_the_limit` | It needs the same change. |
| One of `losing_disks::a_site_is_lost…` | It fails when a payment happens to be in flight at the recovery, since that expires. Others may do so too. |

A model then tried it on real processes. A wallet sent a final payment again during a review, the ledger was forced once more before that review ended, and the second fence expired the payment for good. Chains with no deadlines do not have that bug today, so we held the change back. By our reading, a chain whose limit was first set in the lost period has it already.

Keeping the first review's start would not be safe. The ledger may have reopened in between, and been forced back to a disk from before that, and nothing can prove that it had not.
The remedy is the one that chains with deadlines have: **take no new send during a review, on any chain, and put the fence at the reopening.** The heartbeat must then say that Harrowgate is closed, and the tests that send during a review must change. That also makes it needless to refuse [a first limit during a review](bugs/a-resend-during-the-review-expired.md).

The same model saw that `activate` fails while a builder or a verifier has an alarm, as after a forced ledger, unless it gets `--gone`. That matters more once every reopening needs version 7.
