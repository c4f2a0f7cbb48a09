# An index of wallets

- **Topic:** Wallets and the public ports
- **Summary:** Keep whole rows of each wallet's transactions and transfers on the node's own disk, in order from block 1.

**Problem.** To find one customer's payments, a support desk had to read the whole chain. Even that missed a salary which a contract had paid, since a payment of coin leaves no log.

| Option | Verdict |
| --- | --- |
| Log each payment of coin, as EIP-7708 does | It changes every receipt, costs every node, and still needs an index by address. |
| Add addresses to the history's index | Those parts are the same at every node and shared in the archive, so every node would pay. A node also fetches old blocks from its peers, and nothing committed vouches for an inner payment. |
| Rows that point into the history | They would be smaller. But a page of 100 old entries is 100 reads from the archive, at 8 to 11 ms each. |
| **Rows that hold all that a listing shows, on the node's own disk** | Chosen. A page is one scan. |

The rows come from the second run that [past state](past-state.md) makes anyway, with the inspector that `eth_simulateV1` uses for transfers. They took 600 bytes a transaction just after a load of 1.1 million, and they never expire.
At 1,500 a second that is 28 TB a year, against 7.3 TB for the archive's blocks. So it is a setting of its own, and off by default. Moving old rows to the archive is the next step if a back office needs years at that rate.

## Order, and later copies

A sender's rows are keyed by the nonce that it needed at the time, and then by block. That nonce never falls, so the keys are in the order of execution, also in old blocks that do not say where a refusal lay. It also finds the transaction that spent a nonce without a second table.

That matters because a later copy of a transaction is refused too, and only a hash's first outcome counts. The index drops copies as it writes, which needs every earlier block. So it takes blocks strictly in order, and gives no listing until it has reached the head. A listing with a hole would look complete.

## Cursors

A cursor is its entry's key and 8 bytes of the transaction's hash, and the next page starts by finding that entry. So it works at any node, and one that a restore has undone, or that belongs to another wallet, is an error and not a silent gap.

## How it was checked

On random contracts that pay, create, revert and destroy themselves, each address's transfers and fees must add up to its balance in coin and in tokens. The operator is left out, since its fees are not listed.
Transactions that have not ended are not listed, because the node has no index of open ones by sender.
