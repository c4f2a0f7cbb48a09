# Wallets that pay nothing can time out heavy calls, and give new wallets a price floor

**Found by** the model that wrote [the income for heavy work](an-income-for-heavy-work.md), which took both for limits. A review of the promises counted them as bugs. **Both are still open.**

**How it shows.** Twenty wallets send the heaviest transactions, which are refused and so cost nothing. Another wallet's heavy call then gets `deferred_too_long`. And while a flood keeps over 262,144 tombstones,
a new wallet with more than eight refused transactions gets a price floor, and must sign again at one wei more. Neither loses money or gives a false answer.

**Cause.** A refusal is free, and so is an address. Whatever is shared by sender can be taken by making more senders.

These options were argued, and none was built.

| Option | Why it fails |
| --- | --- |
| Senders with a tombstone go to a second line | A flood's first wave has no tombstones, and twenty such transactions already take 80 s of the free income. One transfer clears the mark. An honest wallet that was refused once would wait behind the flood. |
| The lowest gas limit goes first | A flood of many short calls then starves every longer one. |
| A sender's first deferred transaction never times out | The wait is then 4 s for each flooding wallet, with no bound, in place of a refusal after 30 s. |
| Fold the tombstones of whoever has most | That puts the floor on an honest bank's payroll. |
| Keep more tombstones | It only moves the bug, and they are in every follower's memory. |
| Charge for a refusal | It would end both. But a refused transaction is promised to pay nothing and leave no trace, and a block that charged for one would not be valid Ethereum. |

**Tests.** `known_issues::wallets_that_pay_nothing_cannot_make_a_heavy_call_time_out` and `a_flood_of_refusals_gives_no_other_wallet_a_price_floor` are expected to fail.
