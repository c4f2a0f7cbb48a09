# An undone deployment stopped the state's archive

- **Topic:** The archive and history

**Found by** a model that tested execution and the state on real processes.

The lead builder predicted that a leg was held, ran a deployment behind it, and hashed the state ahead. Harrowgate denied the leg, and the deployment was refused. Its code stayed in that builder's state, where no root covers it.
A follower with an empty disk later took the builder's snapshot. The log archives a state only if two followers send equal bytes, so every upload that drew this follower failed. With one rpc node and one participant, no state was archived again.

**The cause.** A rollback marked the code as taken back in the executor's top layer, but a state could only gain code. With no fault at all, 23 of 106 freezes that were aimed at a cut left code behind.

**The fix.** Code that a rollback takes back is removed from the state when its layers are hashed. Only code that the state lacked before can be taken back, so no account loses its own.

| Option | Verdict |
| --- | --- |
| Do not hash ahead in a block with a deployment | One deployment in each block would slow everybody's finality. |
| Write only the code that some account has | It would also heal a node that has such code already. But an image would need a pass over every account before its first byte, and its bytes would differ from the last release's during an upgrade. |

**Followers that had such code already** kept it through the upgrade, so the archiving stayed stopped. We then took the second option too, but only for the snapshots that are compared, and not for checkpoints.
Each upload costs its two followers one more pass over the accounts. During an upgrade, an old and a new follower disagree if the chain has code that no account uses any more, such as a replaced delegation.

**Tests.** `a_deployment_that_is_taken_back_after_hashing_leaves_nothing_in_the_states_image` and `a_follower_with_code_that_no_account_has_still_agrees_with_the_others`.
