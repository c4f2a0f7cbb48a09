# Four known issues that no simpler rule ends

- **Topic:** The chain's rules
- **Summary:** Why credit, an order by price and limits for drawers were not built.

Protocol version 4 was a chance to change the rules behind four open bugs. We read each one's test against the rules that had been proposed. Nothing here was built or measured, and all four stay open.

| Bug | Proposal | Why it does not end the bug |
| --- | --- | --- |
| [A flood's first wave](bugs/free-refusals-crowd-out-new-wallets.md) times out a call as heavy as its own | One credit for each wallet, earned by fees, in place of the four lines | The test's honest wallet is new, so it has as little credit as the flood's. Credit would help only wallets with a history, and adds state to every account. |
| [Long calls that pay](bugs/long-calls-that-paid-timed-out-short-ones.md) time out another | Order heavy calls by price | At equal prices the last still loses. A refusal is free, so a flood could also bid any price and never pay it. A prepaid price would end free refusals, which wallets have been promised. |
| A crowd's [tombstones](tombstones.md) give a wallet a price floor | Let credit buy tombstones | The wallet in the test has paid nothing. Bounded memory cannot hold unbounded free refusals, and the floor errs on the safe side. |
| [A drawer learns a balance](bugs/a-drawer-learns-the-balance.md) | A limit for each drawer, checked first | It hides only what lies above the limit. An allocation for each drawer does that already, with no new term. |

Three of the four come from one promise: a refused transaction costs its sender nothing and leaves its nonce. Charging for refusals would be the simpler rule. But a bank's revocation would then cost an innocent wallet a fee and a nonce.

## Two rules that we built later, and dropped

Both ran in the harness of the tests of execution.

| Rule | What happened |
| --- | --- |
| A deferred call in the first three lines never times out. | The honest call ran, but its wallet's next payment waited 46 blocks behind 20 flooding wallets, and 228 behind 100. A nonce cannot be replaced, so a flood could freeze a wallet for as long as it liked. Both tests of heavy calls still failed. |
| A wallet always keeps 64 tombstones, in place of 8. | The test passed. But 40 wallets with 80 refusals each still gave a floor to one with 90, and each free wallet can take eight times the memory. |

We argue that no rule ends these three while refusals are free. Until they have run, the honest call and the flood's cannot be told apart, so bounded work and a bounded wait must drop some of either.
And a bounded record of unboundedly many refusals must also cover bytes that were never refused.
