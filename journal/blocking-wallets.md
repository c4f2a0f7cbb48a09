# Blocking wallets

- **Topic:** The chain's rules
- **Summary:** Blocked wallets are one account's storage, and execution checks revm's journal of transfers against a copy in memory.

## The problem

A clearing house must be able to stop a sanctioned wallet. A list at the rpc nodes would stop only its own sends: a relayer could still use its EIP-7702 authorization, claim a deposit for it, or pay it through a contract. So it has to be a rule of execution, and that runs for every payment.

## What counts as moving coin

| Option | Why not |
| --- | --- |
| Compare its balance before and after | Misses coin that passes through a blocked contract in one transaction. |
| Refuse whatever touches the account | A token's holder could be made to poison any call that only reads it. |
| Make the inner call revert | The block would no longer be a valid Ethereum block. |
| **Read revm's journal of transfers** | Chosen. It has calls, creations and self-destructs, and has already dropped whatever was reverted. |

An executor reports the parties, and the rules look them up, so both executors share one check. A plain payment's payee fits in the report without an allocation.
Authorities are recovered before revm runs and handed to it recovered. That covers authorizations which revm would skip, at no second recovery.
Estimates and simulations already had an inspector for transfers, and use that. The tests hold each estimate to the outcome of the same transaction.

## Where the list lives

It is one account's storage, so the state root covers it, and checkpoints, snapshots, rewinds and past state needed no new format. But each look-up there is a Keccak and a walk of a trie, twice for each payment.
So a block's environment also carries the list as a hash map, which its children share until an amendment changes it. A trie has only hashed keys, so the storage numbers the wallets too, and a checkpoint rebuilds the map from that.
The cost of the two look-ups was not measured.

On a devnet with 200 ms blocks, an optimised debug build and four busy cores, Harrowgate took 100,000 wallets in 4.7 s, in batches of 500. They committed over 98 blocks, and `blocked-wallets` listed them in 0.8 s.
An rpc node then took 0.54 s to load its state, against 0.02 s at genesis.

## What was checked

Eleven ways to move a blocked wallet's coin or use its key are refused by both executors, and five near misses go through. In the simulation, a planted bug that skipped the payees failed 13 of 15 seeds, and one that skipped the sender failed 14.

## A blocking that lapsed after a recovery

A model that tested this blocked a wallet from block 44, while the provers were down, and then forced a recovery that lost nothing. One block took the place of the 43 in flight, so the wallet paid again in block 11, and a new blocking had to wait for block 44 too.
A restore or a forced recovery now merges the waiting changes, in their order, into the first blocks after it. Moving only the blockings would have kept the other numbers, but each later change would still have had to wait behind them.
