# Deferring heavy work

- **Topic:** The chain's rules
- **Summary:** Heavy transactions wait for the start of the next block, so payments do not wait for them.
- **Overturned by:** The budgets: [an-income-for-heavy-work](an-income-for-heavy-work.md)

**Problem.** Version 1 gave each sender budgets of gas. They failed both ways. A hundred wallets with one transaction each held payments up for 170 s, and an honest bank's
ninth payout call of fifty was refused. With the old rules put back, the three tests of these cases in `deferring.rs` fail.

## The rules

A model ran floods of every shape against [these rules](../docs/chain.md#heavy-transactions), removing one at a time. The figure is the slowest payment past the floor, under 100 wallets unless it says otherwise.

| Option | Result |
| --- | --- |
| The log paces calls by declared gas | Token transfers waited 13.7 s beside slow calls of the same gas. Only execution shows what is heavy. |
| Deferred work runs before the cut | +0.59 s |
| Deferred work runs at each block's start | 9,147 of 20,000 rebuilds reordered |
| A budget for each interval, in place of a draining debt | +0.55 s |
| Released nonces are not metered | +1.29 s, from one wallet |
| A turn is one transaction | Fifty payouts took 102 s beside one flooding wallet |
| No expiry | 29,978 transactions never ended, under 10,000 wallets |
| **All five rules** | +0.06 s, and +0.24 s under 10,000 wallets |

## What the model did not show

- **Payments that overtake each other.** The model gives a released transaction no allowance. Under a flood, a wallet whose two sends crossed on their way to the log would then wait behind the flood,
  and might be refused. So a queued transaction keeps its allowance for 250 ms. Letting each arrival release a few for free would have multiplied every burst by that number; a time limit only shifts work by that time.
- **Size alone.** At first a transaction's bytes counted against its limit, so a payment of 100 kB was deferred. That saved nothing, since it must be validated before it can be queued. Bytes now only add to the debt.
- **A debt with no end.** Refusing and queueing cannot be put off, so a flood of them could run the debt up for minutes. It is capped at twice its limit.
- **Which reason a late transaction gets.** Giving `deferred_too_long` to anything of a deferred sender's was wrong for one behind a true gap, and 8 of 60 seeds of the simulation said so.
  Telling the two apart exactly walks the sender's queue, which a wallet could make quadratic. So only the one at the sender's next nonce gets it.
- **Long intervals.** With blocks of 60 s, a deferred transaction would expire before any cut. It now lives for at least two intervals.

Deferred transactions share the queue with early nonces, so one bound, one expiry and one digest cover both. The only new state is the order of turns, and four numbers.

## What remains

- A flood of refused heavy transactions is free, and takes turns like anybody. Under 100 such wallets the model refuses an honest bank's payouts after 30 s.
- `Chain::advance` stops after 20 ms of work, but never inside a transaction, so a commit can wait 0.5 s. A committed block that a node must derive from its manifest is still one step,
  bounded only by the block's work. So is refusing all of one sender's queued transactions.
- Heavy work gets 3/8 of one core. A payout to 200 wallets is about 0.6 ms, so the chain has time for about 200 a second.
