# Stock viem after a restore

- **Topic:** Wallets and the public ports
- **Summary:** A node can keep stock viem from skipping events and from taking another payment's receipt, but each remedy breaks it in plain use, so both bugs stay open.

We built one remedy for each in the node, and ran stock viem 2.58.14 against it on real processes, with 15 s proofs for the costs. Each figure is from one run.

## A watcher at `/wallet` skips events

There viem keeps its own cursor. It asks for `eth_blockNumber`, and for logs only while that is above the cursor. After a restore the head is below it, so the watcher skips every event until the chain has passed its old head.

A node has only two ways to serve this watcher. **With no filter,** viem never asks for a block at or below its cursor, so no answer can bring it those events.
**With a filter,** the node has the cursor, and must learn whether each reply arrived. viem's polls and their retries are all alike. It names its cursor only when it installs a filter, which it does again only after an error that it also gives to `onError`.
So a watcher either skips what a restore renumbers, or skips what a lost reply held, or hears an error after every event.

We built the third: `/wallet` gave viem a filter, and ended it after each reply that had logs.

| | As it is | With that filter |
| --- | --- | --- |
| Five events after a restore | None heard, and no error | None heard, and an error at every poll |
| Five events with no fault | All heard, and no error | All heard, and 5 errors |

A program that stops at an error would stop at its first event, and one that ignores errors would miss the restore's too.

| Other option | Why not |
| --- | --- |
| Refuse its next `eth_getLogs` | That call is the same as one from a watcher that began after the restore. |
| Fail `eth_blockNumber` until the old head is passed | The watcher would hear errors, and still skip. Waits for receipts and every new watcher would fail for as long as the lost period had lasted. |
| Fail it for a moment | It would still skip, and a restore's outage gives it errors anyway. |
| Give the old head as the number | The watcher would still skip, and other clients would ask for blocks that do not exist. |
| Add empty blocks up to the old head before reopening | This would mend it, so the limit is one of the node's answers and not of every chain. But it changes the protocol, a lost day needs 43,200 proofs, and with no record of the lost blocks the old head is known only from the time. |

## A wait at the node's own URL takes another payment's receipt

Once viem has seen its transaction open, a `null` receipt makes it search each new block for the same sender and nonce, and return that one's receipt. The `null` can be true, after a restore has lost the transaction, or old, if its reply took longer than a proof.

Each later call of that search is one that an indexer, or the other payment's own wait, makes too, and must get a true answer. An error in place of the `null` would need the node to remember what it had shown, but a node that loses history starts over.
So the only place to stop it is the first step. We built that: a request like viem's was never shown an open transaction, but held until that was final, as it is beside large blocks.

| | As it is | With that hold |
| --- | --- | --- |
| A wait for a payment that a restore loses | `success`, with the next payment's receipt | It times out, which is right. |
| `getTransaction` of an open payment | 11 ms | 15.3 s |
| Three waits across their node's restart of 30 s | All get their receipts. | **All throw, and the payments are made.** |

viem rides out an outage only between its calls, and the hold keeps it inside one. So the remedy trades a wrong answer after a restore for a throw after any restart, and a throw is how wallets come to pay twice.
Showing the transaction as `null`, with a block, or without its nonce would also stop the search. But each is a false answer, given to every program that writes its requests as viem does.

`/wallet`, a `kestrelWallet`, and a chain with `supportsTransactionReplacementDetection: false` all avoid this.
