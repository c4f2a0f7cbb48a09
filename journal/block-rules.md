# The rules that turn a range of the log into a block

- **Topic:** The chain's rules
- **Summary:** A block is full by its own state, early nonces queue under one bound, and burning cash is refused.
- **Overturned by:** Timestamps and empty blocks: [block-timestamps](block-timestamps.md). Senders' gas budgets: [deferring-heavy-work](deferring-heavy-work.md)

All of this is argued and then tested, unless it says measured.

## A block is full by its own state

The starting design ended a block "at the first transaction that does not fit". That transaction lies outside
the block's range, so a verifier would need a record past the manifest's end, and legs are known only after
executing it. Instead a draft is full once the *largest allowed* transaction might not fit. The cost is slack:
0.14% of the gas limit, 0.2% of the bytes and 0.2% of the legs. Refused transactions count too, or a block's
denials and wasted gas would have no bound.

## A cascade that overflows a block

One nonce can release 65,536 parked transactions. Options for the remainder:

| Option | Problem |
| --- | --- |
| Let the block overflow | No bound on a block's legs, which Harrowgate commits in one entry. |
| Run it when the child draft is made | No step to rewind to when one of its legs is denied, and a block could cover no log at all. |
| **Run it at the child's first transaction or cut** | Chosen. If it fills that block too, the step's own transaction is parked as ready, so every block consumes log. |

A leg's position is always the step at which it ran, so it lies in its own block's range, and its hold ends
exactly when that block commits. Ready transactions expire like any parked one, which bounds how long one cascade
holds the chain, and means that nothing is left waiting when the log stops cutting.

## SELFDESTRUCT breaks the backing twice

Even after Cancun, a contract destroyed in the transaction that made it burns its balance, and any contract can
force cash on the gateway without a leg. Both leave Harrowgate's backing account larger than the circulation.
Paying the burnt cash to the operator would give state roots that no other implementation reproduces. So such
a transaction is refused (`cash_burnt`), and what is left is still an Ethereum block. The check is on the
balances that the transaction changed, not on the opcode, so it also catches cash sent to a contract after it
self-destructed.

## Parking has one bound, not two

The first plan was a cap for each sender and a cap in all. A cap for each sender deep enough for honest batches
(16,384) lets eight wallets fill the whole. Evicting from whichever sender has the most parked needs no second
number, and a flood can only evict senders that hold more than it does.

## Two budgets

A drop costs a round trip to Harrowgate and a rewind, and drops at one nonce are serial: the second runs only when
the first is denied. So the count matters more than the gas, and each drop counts for at least 1,000,000. With
a round trip guessed at 10 to 15 ms, the burst of 48 delays a block by 0.5 to 0.7 s, once.

The first version had no budget for paid gas, on the guess that fees and the block's gas limit would do. But the limit
has to fit 200,000 payments, and so it also fits 715 maximum-gas transactions, for 12 coins. At a guessed 100 to
500 million gas a second of real computation, that is 24 to 120 s on every node. Options:

| Option | Problem |
| --- | --- |
| A quota at the door | Each of hundreds of rpc nodes sees only its share. |
| Budget all of a sender's gas | A hot sender's 5,000 token transfers are 200,000,000 gas, and cost only 50 ms. |
| Delay, not refuse | Parked transactions are not in the pending nonce, so wallets would sign that nonce again. |
| **Budget the gas past 100,000 in each transaction** | Chosen. It leaves open a flood of transactions just under 100,000 gas, bounded only by the door's quota. |

## Smaller choices

- The timestamp comes from the first *included* transaction, so a dropped one leaves no trace even there.
- The last 256 block hashes cannot be checked against one header, so the carried digest covers them. A test flips
  every bit of a checkpoint, and none changes the child.
- Osaka rejects a block if the two request contracts have no code. With a `STOP` at each, the executable
  specification runs our blocks through its own `state_transition`, unmodified.
- Measured: 147 of 151 of Ethereum's `TransactionTests` agree with the door, counting those signed for no chain by their
  recovered sender. Four that are valid on Cancun are refused: three bid over 2^128 for a unit of gas, and one is under
  the calldata floor that came with Prague.
