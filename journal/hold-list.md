# One list of holds

- **Topic:** Legs and the hold list
- **Summary:** Harrowgate judges legs in the order of execution, on one hash-chained list that every node follows.

This replaces [denials in the log](denials-in-the-log.md), [pacing](pacing-the-draft.md) and [cheap rewinds](cheap-rewinds.md).

**Problem.** In protocol version 1, every node executed as if each leg would be held, and rewound when a denial arrived. Holds were keyed by
a leg's terms, and outlived the execution that had asked for them. That is right when wallets call the gateway themselves, because a leg's
terms are then fixed by its calldata. When a contract makes the leg, the terms depend on what ran before, and so on every earlier denial.
On a running cluster with 2.5 s finality:

| Traffic | What happened |
| --- | --- |
| A payout contract takes its `ref` from a counter, and its allocation is revoked | Dropping one withdrawal changed the IDs of all the others, so each round trip settled one. Other payments waited 13 to 44 s behind 400 customers, and 118 s behind 990. Behind 3,100, the N²/2 denials filled the log, and the chain halted for good. |
| 990 good withdrawals put `block.number` in their `ref` | 3 to 30 were refused: executed again past a cut, each was denied by its own first hold. |
| A withdrawal through a contract follows a bad leg of the same sender | It was refused, but stayed held. A stranger pinned a bank's balance for nothing, and a withdrawal signed 30 s after its allocation expired settled on the old hold. |

All of these have one cause: Harrowgate answered questions that rested on assumptions, and never learnt that the assumptions were false.

## Options

These were compared in a model before any was built. Its figures are round trips and denials for 200 bad legs of each kind.

| | Version 1 | No ID in a hold's key | The list | The list, with no copy at the builder | The list, with no settled IDs in the copy | The list, with no wait for edits |
| --- | --- | --- | --- | --- | --- | --- |
| `ref` from a counter | 200, 20,100 | 1, 200 | 1, 200 | 200, 200 | 1, 200 | 1, 200 |
| The allocation depends on shared state | 200, 20,100 | 200, 20,100 | 1, 200 | 200, 200 | 1, 200 | 1, 200 |
| Shared state decides whether the ID is a settled one | 200, 200 | 200, 200 | 1, 200 | 200, 200 | 200, 200 | 1, 200 |
| A bank flips its allocation between the builder's calls | 1, 200 | 1, 200 | 2, 200 | 200, 200 | 2, 200 | 200, 100 |

- **Leaving the ID out of a hold's key** is a two-line change. It fixed three of the model's eight wrong answers.
- **A cache of Harrowgate's answers**, in place of a copy of its book, would be far less code. The second and third rows defeat it, since each question is new.
- **Going on past a wrong prediction** saves round trips at high rates, but the later questions may be false. Without the rule to stop, 54 of 400 seeds left a hold with no transaction behind it.
- **Letting a rival overwrite entries** committed nothing in 100 proofs.
- **Letting each builder choose where blocks end** broke 283 of 400 seeds, because a leg can depend on the block's number. So the ends are on the list too.
- **Cutting back only to the hold that lapsed** lost 20 blocks to 20 staggered revocations, where emptying the list loses one.

## What building it changed

**The tree of rival blocks went.** We had expected to keep it. But once the list names both the denials and the ends, the log and the list decide
every block, so two honest nodes cannot seal different ones. Proposals left the log, with their covers, their repeats and the choice of a preferred
branch. Rivals now race only to extend the list.

**A builder predicts held or denied, and not why.** The model had no reasons. A copy of the live allocations cannot tell one that was revoked last
year from one that never existed, so predicting reasons would have cost the payout contract above one round trip for each customer again. A denial's
reason changes no state, so Harrowgate goes on, and the builder corrects the reason in its pending block.

**One call is in flight, not several.** The model's builder names the hash that its call follows before Harrowgate has confirmed it. With reasons
that it cannot predict, that needs a second hash without them, and a follower that missed a cut could then keep a stale reason under a matching hash,
and never seal the right block. One call at a time needs one hash. It costs the last leg before a cut at most one more round trip.

**A block ends before the cut, not after it.** A log written by version 1 has no cuts while it is idle, so a transaction can be the first record past a
block's end. Ending before the first record at or past the named end covers both, and gives each block at least one record.

**Every interval has a block.** Making empty blocks only for a while after a transaction would leave time locks stuck on an idle chain, and needs the
rule that the log had for owing cuts. An empty block costs a prover and about 4 KB on Harrowgate, which is what a chain under load pays anyway.

**A forged record is a hint in the log, not an entry on the list.** Harrowgate cannot check that a record is in the log, so on a verifier's word it could
void a true transaction, which would then have no outcome. And a cut would have had to keep such entries. Instead every follower checks the records that
a verifier names. The list is cut only if an entry then turns out false, and the builder is not blamed.

**The manifest's hash of the log covers records, not batches.** A hash over compressed batches would make the compressor and the batch boundaries part of
consensus, and a block can end inside a batch.
