# A drawer learns an allocation's balance from free refusals (open)

- **Topic:** Banks

**Found by** a model that tested the banks' API from outside.

**How it shows.** A drawer sends a leg for the amount to be tried, and a second leg that is sure to fail. The refusal costs nothing, and names the first leg only if the amount does not fit.
Bisection gives the exact balance. A refusal with `bank_frozen` likewise shows a freeze. Nobody but a drawer of an accepted allocation can do either.

## The attempt

We had Harrowgate report every other fault before a shortfall in an allocation that hides its funds, and name no leg for that shortfall if several legs drew on such allocations.
A denial then does not depend on the balance, and both forms of the test passed. We took it out again, because release 0.2.0 [tells bundlers](../../docs/kestrel-api.md#batches-bundles-and-relayers)
that a refusal names the leg and its caller, so that they can leave that user out. Without the name, one user with too large a leg stops a whole bundle, and programs that read `leg` fail.
Reporting other faults first, and nothing more, would have passed the first form of the test and hidden nothing. So the test's second leg now asks too much of another allocation.

## Why no rule ends it

Take three promises: a refusal is free, a transaction's legs settle exactly when all of them can, and a refusal names a leg that cannot.

**The balance follows from all three.** Let the balance be *a*. The drawer sends a leg of *x* on it, and a leg of *y* on another allocation, whose balance *b* it knows. With *y* > *b* the transaction is always refused, and so is free.
If *x* ≤ *a*, only the second leg fails, so it must be named. A refusal that names the first therefore proves *x* > *a*. To hide *a*, a rule must name the second leg whenever both fail.
To hide *b* from a drawer that knows *a*, it must name the first for the very same transaction and balances. So every rule shows one of the two, and one that chooses by the size of the shortfalls shows where they cross.
A rule that chooses at random only makes the drawer repeat its question, which is free.

**Bounds and freezes follow from the first two alone,** whatever a refusal says. A withdrawal of *x* that is refused with no fault that an estimate shows proves, for nothing, that *a* < *x* or that a bank is frozen.
With *x* = 1 that is a freeze or an empty allocation. A drawer that tries amounts from above pays only for the first that fits, and that is the balance to within its step.

| Promise to give up | What is still learned |
| --- | --- |
| The leg's name, as in the attempt | Upper bounds and freezes for nothing, and the balance by withdrawing it |
| Free refusals | Everything, for about 70 fees |
| Settling whatever can, by a cap on refusals for each allocation | Everything, more slowly. One drawer can then lock the others out. |

A second model checked this argument, and looked for a rule outside it. It built none of these:

| Rule | Why it fails |
| --- | --- |
| Name the last leg that fails | The drawer swaps its legs. It would pass the test, and hide nothing. |
| Name no leg when one caller made them all, which still serves bundlers | The drawer makes the second leg through a contract of its own, on any allocation with `drawer: "any"`. |
| Hold part of a leg that is too large | The drawer is told, or paid, the exact balance. |

An owner who must keep a balance from a drawer gives that drawer an allocation of its own.

**Test.** `known_issues::a_drawer_cannot_learn_an_allocations_balance_without_paying`, which is expected to fail.
