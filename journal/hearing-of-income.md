# A payee hears of its money

- **Topic:** Wallets and the public ports
- **Summary:** A payee follows the index of wallets, with a cursor that names a block.

**Problem.** A model that played a shop could not tell when it had been paid. A payment of coin leaves no log, and on a private chain the payee cannot see the payer's transaction.
`kestrel_getTransfers` had no starting block, time or reference, and its last page had no cursor, so a poller had to read its whole history each time. The index also grew for ever, by 600 bytes a transaction, which is 78 GB a day at 1,500 a second.

| Option | Verdict |
| --- | --- |
| Log each payment of coin, as EIP-7708 does | Stock watchers would work. But it changes every receipt, and costs every node. |
| Serve such logs without hashing them | Receipts would no longer match their root. |
| **Extend [the index of wallets](wallet-index.md)** | Chosen. It needs no fork, and only the nodes that keep it pay. |

Only the last was built.

## The cursor

The first idea was to give the last page a `cursor` too. Release 0.5.0's manual says to page until that is `null`, so those programs would never have ended. It is a second field, `endCursor`.

The second idea was to make that the last entry's cursor. A wallet with no entry has none, and one that is idle for longer than the retention time would hold a cursor whose row has gone, though it has missed nothing.
So the last page's cursor names a block, with 8 bytes of a hash of that block's hash and the wallet. The index keeps each block's hash for this, and a restore makes such a cursor an error.

For the same reason the stream and the subscription give pages, and not single payments: an empty page still moves the cursor.

## Through a front

A front resumes a subscription at a block, and drops each message that is not past the last by its block and log index. With one message for each transfer, a front of release 0.5.0 would have dropped all but a block's first, in silence, during an upgrade.
So the rpc node tells the front that this subscription cannot be resumed by block. A new front resumes it by its cursor, and an old one ends it.

## A bank's feed

Merging the listings of a bank's wallets takes a seek for each wallet. So each row is also filed under the bank that either party had at the end of its block.
A bank must stop seeing a wallet that it has released, so each row is checked again against the rights at the head. The page stops at that same head: otherwise a wallet that was registered a block later would have lost its first row for good.

The cost is that a wallet's past from before its registration is not in the feed. The bank can ask for that by address.

## Retention

A later copy of a transaction is refused, and the index leaves it out because it finds the first outcome. Once that row has been dropped, the copy of a payment that was made would be listed as refused.
So a refusal for a nonce that was spent before the oldest block is left out. A test resends a payment of 60 blocks before, with 30 kept.

The default stays "for ever", since an upgrade must not delete what a back office relies on. The rows' format changed, so each node derives its index once more.

## References

A reference is the data of a payment to an account with no code, or the bytes after the arguments of a token's `transfer`, as exchanges already use them. It needs no new transaction type, and stock wallets can send one.
It must be text by the gateway's rule, so that no client has to guess an encoding.

**Not measured:** what the new fields and a bank's rows add to the index's size and to the recorder's time, and the cost of many subscriptions. Each makes one scan on a worker for each block.
