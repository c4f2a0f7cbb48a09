# After a forced recovery of the log, a block was dated ahead

- **Topic:** Restores and recoveries

**Found by** a model that tried to break the rule that no builder dates a block ahead. Only protocol version 3 has it.

**How it showed.** With 20 s blocks, a time lock opened 8.5 s and 11.5 s early after `replica recover --force`. The receipt did not come early.

**Cause.** After [a recovery of the log](commit-over-lost-records.md), no abandoned block may commit, since it may cover records that the log has lost.
Version 3 made sure of that by giving every later block a later end than any abandoned one. But a block's timestamp follows from its end, so each recovery moved time ahead by up to an interval.

## The options

Only the last was built. The others were rejected from reading the code.

| Option | Result |
| --- | --- |
| Name no end until the raised one's time has come | The chain stands for up to an interval after each recovery, or for a proof's time and 7 s if a hostile builder had listed a far end. It also keeps the hole below. |
| End the block a few milliseconds before the cut | Ends leave the grid, and the records in between need a block of their own. |
| Have confirmations sign the log's recovery | Verifiers, their twins' verdicts, stored submissions and the audit all change. |
| Add the recovery to every opening answer and manifest | Both types are hashed, so each needs a second form, and so does every function that reads one. |
| **Open the first block after a recovery with an amendment that names it** | The hold list and the manifest already hash amendments, and derivation already replays them. Later blocks inherit the difference through the list's hash. Nothing waits. |

An amendment starts with its protocol version, so version 4's could gain a field while older ones keep their bytes.
Builders do not predict it, which costs one round trip to Harrowgate after a recovery, as the raised end did.

## A second hole that this closed

A ledger that was itself restored does not know which ends it had named, so version 3 raised the end only past the log's present time.
If the recovery took less than the rest of an interval, that was the lost block's own end, and the lost block matched the new list.
This was found by reading. `a_block_that_a_restored_ledger_never_heard_of_does_not_commit` has that case.

## What it cost elsewhere

A restore works out which archived entries commit a block without applying them, and it had used the raised end for that.
It now follows the amendments: after a recovery, a block counts only if it names that recovery or descends from one that does.

The old rule stays for as long as version 3 is active, because release 0.3.0's Raft entries must replay as they applied. An end that it had raised is ignored from the activation on.

**Test.** `recoveries_of_the_log_date_no_block_ahead`, which now allows no lead at all, where it had allowed 2 s.

## A false alarm

Just after this change, `forcing::followers_that_are_cut_off_from_a_forced_log_commit_nothing_over_its_lost_records` failed on a busy machine, with four blocks committed over lost records. The first guess was the new fence.
But the nodes' logs put those commits 0.2 s before the order to force, at the moment when the test replaced the verifier's cut with a wider one. The fault injector ended the old cut before it began the new,
and the confirmations that it had held back got through in between. It now keeps a cut until its replacement is in force. The test did not change.
