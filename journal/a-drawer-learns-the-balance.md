# A drawer learns an allocation's balance from free refusals (open)

**Found by** a model that tested the banks' API from outside.

**How it shows.** A drawer sends a leg for the amount to be tried, and a second leg that is sure to fail. The refusal costs nothing, and names the first leg only if the amount does not fit.
Bisection gives the exact balance. A refusal with `bank_frozen` likewise shows a freeze. Nobody but a drawer of an accepted allocation can do either.

**Why it stays open.** A withdrawal must settle exactly when the amount fits and no bank is frozen, and its sender must be told whether it did. So each attempt answers one question about those secrets, whatever the refusal says.

| Option | What is still learned, or lost |
| --- | --- |
| One vague reason, with no index | A drawer tries amounts from above. Each refusal is free, and the first amount that settles is the balance, to the size of a step. A refused withdrawal of one unit shows a freeze or an empty allocation. Wallets lose the reasons that they are promised. |
| Report public reasons first | The second leg can be one that is merely too large. |
| A fee for each refusal | About 70 fees buy the balance. It also ends the promise that a refusal is free. |
| A cap on refusals for each allocation | It only slows the search, and lets one drawer lock the others out. |

None hides the secrets, and each changes a rule of the chain. An owner who must keep a balance from a drawer gives that drawer an allocation of its own.

**Test.** `known_issues::a_drawer_cannot_learn_an_allocations_balance_without_paying`, which is expected to fail.
