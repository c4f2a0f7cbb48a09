# An estimate gave a limit with which the transaction did something else

- **Topic:** Wallets

**Found by** models that tested wallets from outside, with no fault.

**How it showed.** Each of these had an estimate, and then a receipt with other effects than ample gas gives.

| Case | With the estimate |
| --- | --- |
| An EIP-7702 wallet with 0.01 coin pays 0.001, with viem's defaults | Status 1 and nobody paid, or "reverted" and nothing sent |
| A loop that stops at a gas reserve | 804 of 1,000 items |
| A contract that chooses its callee by the gas left | Another callee |
| A relayer that keeps gas back, or a caller that earns a refund, asked with too small a `gas` | The inner call ran out, unnoticed |
| A contract that stores its parent block's hash, sent one block later | Out of gas |

Looking for more of the kind showed that a contract which pays out `tx.gasprice` ran out of gas when the estimate named no price, as ethers' does not.
`eth_createAccessList` also listed EIP-7702 authorities and the recipient's delegate, which are warm anyway, so the list cost more than it saved.

**Cause.** The run that the search compared with was not one with ample gas. It had the request's own limit, a price of 0 if none was named, a zero parent hash
in the next block, and a sender that had paid in advance for all the gas it could afford. The comparison then looked only at how many calls, logs and writes there were.

**Fix.** The reference run has the chain's limit and a real price, and the sender is lent its fee. The search compares callees, amounts, logs, balances, new code and written slots.
A second reference run with a sixty-fourth less gas tells two things. A value that differs between the two is a reading of the gas left, and may differ again, as long as the number of instructions does not.
A call that ran out with less gas in the second run than in the first was starved by the limit, and not by a fixed allowance. The limit that is found is run once more with the sender paying.
A priced `eth_call` or access list that names no `gas` is lent its fee too.

**Rejected.** Comparing every value would give the chain's limit to any contract that notes its gas, and the advance payment for that limit is what starves a small wallet.
Falling back to counts when any value differs would let such a contract's loop stop early. Comparing the inputs of calls would hash megabytes for 100 gas a call.

**Tests.** `estimates` in `crates/chain/tests/execution`. Eight of its eleven tests fail without the fix, and three guard against estimates that are needlessly high or refused.

**Cost.** One more run in each of the two blocks, and another if a price is named, so a priced plain payment takes four runs and not two. The time was not measured.
A loop that uses whatever gas it has is now given the chain's limit, and fails its estimate if the request names a lower `gas`.
