# One rpc node's report could hide a refusal, and so could the operator's clock

**Found by** the model that wrote [the record of refusals](recording-refusals-at-the-seal.md), and by reading that code again.

## Reports that took something away

The search let one source overrule another in four ways. We set out to fix the first, and found the others by asking what else a report could remove.

| A wrong or hostile rpc node reports | What the search did |
| --- | --- |
| A shorter record for a real block | It took the shorter one, since an honest node wrote one when a doubt was settled. |
| Another parent for a real block | It kept one link for each hash, so the real ancestors lost to invented ones. |
| An invented rival with a higher epoch | It dropped the real block, unless some head lay above it. |
| That another history had sealed the restored head | It dropped that history's blocks below the head. |

| Option | Outcome |
| --- | --- |
| A majority of the rpc nodes | Most chains have two, and a restore often leaves one. |
| Judge each node's journal by itself, and join the results | The archive's objects name no node, so a rival could still be planted there. |
| List every block that the restored chain lacks | Safe, but a restore of an old backup would bar each payment that any rebuild since then had turned from `refusing` to final. |
| **Reports only add, and only Harrowgate's own record rules a block out** | Chosen. |

A block now has the union of its records' hashes, and every parent that any record names. A rival is left out only at a number that the restored chain has, or below the last commit in the archived ledger. Epochs decide nothing, and the second, shorter record is gone.

**The cost** is on the safe side. A payment that was final in the lost period gets `refused_before`, and has to be signed again, in two more cases: a rebuild in the last seconds had first refused it, or a copy of it was refused and only the archive could show that it was a copy.

A node is still believed about a block of which nobody else has a record. Nothing else could be, since an entry cannot be checked without the undone state.

`whatever_a_hostile_node_adds_the_refusals_of_an_honest_nodes_blocks_are_listed` adds random rivals, heads, parents and empty records to an honest journal, for 5,000 seeds.

## `--not-before` as a witness

With too few surviving followers, `reopen` went on with only a note if the restore had been given `--not-before`. But the manual tells the operator to give the time of the stop less 10 s, and an archive that went away in those seconds lacks refusals that wallets had seen as final.
So a correct use of the flag could revive a refusal. `a_restore_from_an_archive_that_missed_a_refusal_reopens_only_with_consent` showed it. The exception is deleted, and every restore after a total loss now needs `--accept-lost-refusals`.

## A second store that is gone

The search for lost restrictions listed both stores or neither. So with the second gone, the only quick way on, `--without-archive`, carried nothing over. It now searches the first, carries that over, and stays unfinished, since the second may have later pieces.
`reopen` says when that has happened, so that the operator does not give the flag while the search is still reading.
