# A base fee of 7 wei

- **Topic:** The chain's rules
- **Summary:** The base fee is 7 wei, and what it burns goes to the operator.

**Problem.** Version 1 had a base fee of 0, and stock tools take that to mean something. Hardhat Ignition took the chain to be free and bid nothing, whatever its
settings. With ethers' defaults, sending or revoking an EIP-7702 authorization gave a receipt of success and changed nothing, for the same cause.
But Ethereum burns the base fee, and here every coin is backed by cash on Harrowgate, so none may vanish. Blocks must also stay valid for an outside
implementation, which is our only independent check of execution.

The options are argued, and only the last was built.

| Option | Problem |
| --- | --- |
| Report a base fee over RPC, and keep 0 in the header | The header's fields no longer hash to the block's hash, and `BASEFEE` disagrees with the RPC. |
| Burn it | Harrowgate's backing account drifts above the circulation for ever. |
| Pay it to the operator with the tip | No other implementation gets the same state root. |
| A base fee of 1 gwei in place of the minimum tip | EIP-1559 lowers it by up to an eighth in each block that is under the target, so a constant is invalid. A moving one would also have underpriced transactions in flight. |
| **7 wei, and a withdrawal that pays it back** | Chosen. |

Under the target the fee falls by at most an eighth, rounded down, so 7 is the highest value that never falls. Over the target it rises by at least 1 wei, so the
header's gas limit is twice `blockGas`, which puts the target at the most that a block can use. Version 1 had the same flaw unnoticed: the specification would have
rejected the child of any block that was over half full.

An EIP-4895 withdrawal is the one way in which a valid block can raise a balance out of nothing, but it counts in gwei. One gwei is the base fee of 143 million gas,
so the remainder is carried in the manifest. Rounding up instead would have minted unbacked cash.

**What is left.** `GASLIMIT` reads double. The first block after the upgrade changes the base fee and the gas limit at once, so the specification would reject that one.
A chain whose minimum price is under 7 wei needs one more validation rule, `below_base_fee`.

**Measured.** The executable specification accepts a sample of 35 blocks with 1,185 transactions, in which two blocks are empty, one has a withdrawal and one is at 89% of the target.
Ethereum's `TransactionTests` began to fail, which we had not expected: some cases bid under 7 wei, since they know nothing of a block. The test now sets that rule aside.
