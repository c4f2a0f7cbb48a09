# Telling a wallet the result before its block exists

- **Topic:** Wallets and the public ports
- **Summary:** Report the pending block's results as events, and take one back only when execution fails to repeat it.

**Problem.** A checkout heard "no" in 20 ms, as `refusing`, and "yes" only after 16 s. Every rpc node had executed the transaction long before, and executes only as far as Harrowgate holds the legs. So it already knew.

**What was built.** The chain reports `Ran` for the pending block's new transactions, and `Undone` when it rewinds. Only an rpc node asks for these. The tracker writes them into the open entries, by position.

| Option | Verdict |
| --- | --- |
| Ask the driver at each poll | No push, and each poll would cost the one thread that every transaction passes through. |
| Compare the pending block between turns, outside the chain | It misses what runs in the same turn as the cut, so the last transactions of each block would skip a push. |
| **Events from the chain** | One vector of positions and flags for each turn. |

Clients see `accepted` again, but inside it is a stage of its own. Otherwise every subscriber to `newPendingTransactions` would queue twice the changes, and drop half.
`unknown` has no result, since a node that cannot hear Harrowgate cannot tell whether the block was lost.

**The first version took results back when no block was lost.** An existing test saw a payment listed twice among the new transactions. A node that lags can hear of a commit whose hold list starts past its own copy.
It then drops its pending block and derives the committed one, which looks just like a lost block. So `Undone` now only marks a result. It is taken back once execution has passed that place without it, or waits although the node has every known commit.

**Checked from outside.** In one run of the independent check, with 64 lost blocks, 4,928 early results were told. No freeze or lapse could excuse a change in 1,681 of them, and none of those changed or was taken back.

[The cost of a stock payment](cost-of-a-stock-payment.md) has the time from a send to its result.
