# The contracts that Ethereum's tools expect

- **Topic:** The chain's rules
- **Summary:** The rules install the contracts that Ethereum's tools expect, from their published bytecode.

**Problem.** A model that tried release 0.3.0 as a dapp developer could make no salted deployment. forge said `missing CREATE2 deployer`, Ignition said `CreateX not deployed`,
viem's `multicall` found no code, and there was no ERC-4337 entry point. Elsewhere anybody can deploy most of these with a published transaction that is signed for no chain. Kestrel rejects those as `unprotected`.

## How they get onto a chain

| Option | Verdict |
| --- | --- |
| Take those few transactions by their hashes | Somebody must still fund and send each, on every devnet. Safe's factory needs a signature from Safe for each chain ID. |
| Only in a new genesis | A running chain would never get them. |
| **In genesis, and as a change of state at the start of the first block of version 4** | Chosen. Ethereum's specification rejects that one block, as it does the first after version 1. |

The version of a block is known only once the hold list has answered its first question, and a wrong prediction takes that answer back. So the change goes through the executor, as undoable writes,
and not into the parent's state as version 1's did. An address keeps its coins, or the supply would change. One that has code or a nonce is left alone.

**Constructors run.** The first plan was to store runtime code. But CreateX builds its own address into its code, each entry point creates a helper contract, and 0.8 builds in the chain's ID.
So the rules deploy them on an empty revm and copy the accounts. An entry point's address is a hash of its creation code, so getting the usual address proves that the bytes are the published ones.

## Where the bytes come from

| Source | Has | Verdict |
| --- | --- | --- |
| `@eth-optimism/contracts-bedrock` on npm | The two factories, Multicall3 and entry point 0.6 | 124 MB unpacked, no CreateX, and an old entry point. |
| viem's and Ignition's internal constants | Multicall3, CreateX | Neither package exports them, and we would have to commit copies. |
| **The crate `tempo-contracts`** | All but an entry point | Chosen, at an exact version. Nothing is copied. It adds six crates to the build. |
| **`@account-abstraction/contracts` on npm** | The entry points, from their authors | Chosen, since we found no crate with them. A build must work with only cargo, so two generated files are committed, and the lint compares them with the packages. |

CreateX is under the AGPL and the entry points under the GPL. The binary carries them as data, and `contracts/THIRD-PARTY.md` says so. No lawyer has looked at that.

**Tests.** `standard_contracts` in the chain's tests pins every code hash, and crosses the upgrade on both executors, with a rewind. CreateX's hash is the one that Ignition insists on.
`tests/clients/deploying.test.ts` runs forge, Ignition, viem's `multicall`, Safe's factory and a user operation through each entry point.

**Further code.** `init` takes runtime code and storage under `[chain.contracts]`. A separate file in geth's format was considered, but it has nonces and balances in wei, which the description
already gives in coins, and `init` would have to keep a second file unchanged.
