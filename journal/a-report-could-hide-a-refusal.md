# One rpc node's report could hide a refusal, and so could a false witness

- **Topic:** Operating
- **Summary:** Reports of refusals only add, and only Harrowgate's own record rules a block out. Only the operator can say where a lost history ended, and a review searches the first store when the second is gone.

**Found by** the model that wrote [the record of refusals](recording-refusals-at-the-seal.md), by reading that code again, and by a model that tested restores from outside.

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

## Where the lost history ended

A missing block shows only through a later one. So `reopen` inferred that the record's end was whole if every rpc node had kept its disk, or the verifiers of a third of the participants, or if the restore had `--not-before`.
That inference had been mended twice. Four more runs broke it, and in the first three a finally refused withdrawal was paid with no warning:

| Run | The wrong step |
| --- | --- |
| One rpc node is cut off with the archive. The other shows the refusal, dies, and is taken out of the topology. | "Every rpc node" came from the present topology. |
| A participant is cut off with the archive, and the officers remove it so that the chain goes on. | "A third of the participants" came from the restored ledger. |
| An rpc node's disk is slow, so it shows a refusal that only the archive has. The archive is lost. | A kept disk was taken to have all that its node had shown. |
| The archive goes away in the last seconds, and every disk is lost. | The manual says to give `--not-before` the time of the stop less 10 s, so a correct use passed. |

| Option | Outcome |
| --- | --- |
| Store each history's topology and confirmers with the witnesses | A witness knows them only as of when it was cut off. |
| A mark in the archive at a clean stop | Disasters have no clean stop. |
| Always need `--accept-lost-refusals` | Scripts would then pass it blindly, and go on past a gap that starting one node would close. |
| **Infer nothing. Name the last block that has a record, and need the operator's word that the chain ended there** | Chosen. |

No proof can exist: any set of survivors sees the same whether the chain stopped, or they were cut off and then removed. The operator does know, from its own acts and records. `--confirm-end` gives that word and accepts no known gap.
An archive that cannot be read, and an rpc node that does not answer, are now always gaps. The witnesses, their times and the rule of a third are deleted.

**The cost.** Every review needs one more flag, even when nothing was lost.

## A second store that is gone

The search for lost restrictions listed both stores or neither. So with the second gone, the only quick way on, `--without-archive`, carried nothing over. It now searches the first, carries that over, and stays unfinished, since the second may have later pieces.
`reopen` says when that has happened, so that the operator does not give the flag while the search is still reading.
