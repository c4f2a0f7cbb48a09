# Amending parameters at a block

- **Topic:** The chain's rules
- **Summary:** Harrowgate schedules whole parameters by block number, and its heartbeat carries what roles without blocks need.

## The problem

No price, limit or time could change after genesis. Blocks could already open with an amendment, but nothing issued one, and most roles read `genesis.json`.

## Who needs what

Execution already took its parameters from the block. The log, a standby verifier and the feeds execute nothing, and need only six numbers.
[The plan](formats-for-amendments-mandates-and-jobs.md) had them notice a counter in the heartbeat, and then make a second call. The heartbeat now carries the numbers themselves, in about 55 bytes.
The log's leader proposes them whenever they differ from its own, so it needs no rule for their order: a late or lost proposal, or a restore of either group, is put right a quarter of a second later.

Harrowgate keeps the whole parameters for each block that has a change waiting, and no change may overtake an earlier one. Each is therefore checked against exactly what will precede it.
With changes stored as differences and placed at "the next block to open", a cut of the hold list could reorder two that are only valid in order. As a planted bug, that failed 3 of 15 seeds.

`harrowgate_amend` takes the hold time too. Longer proofs need a longer hold time first, and shorter ones allow a shorter one afterwards. Two calls would have had to choose an order, and could fail halfway.

## A higher price met three old assumptions

| What execution and admission did | What a wallet would have seen | Now |
| --- | --- | --- |
| An rpc node judged by its last sealed block. | For a whole block interval it would suggest and accept a price that the open block refuses: 3,000 payments at the reference load, by arithmetic. | It requires the highest price that is scheduled, as soon as it hears of it. |
| Whatever failed validation got `invalid_transaction`, and left its sender's later nonces queued, since only a hostile rpc node could have logged it. | A wrong reason, and 30 s of waiting for the rest | `underpriced`, `oversized` or `gas_cap`, and the rest fall at once. |
| Validation came before the nonce. | A late copy of a final payment would be refused for a new reason. | It gets `nonce_used`, which readers already know for a repeat. Planted again, this failed 11 of 15 seeds. |

A period of notice, in which the higher price is suggested but not yet required, would also spare the wallets that signed a moment before. It was left out: it would hold up a blocking that is queued behind it, and those wallets get a prompt and safe answer.

## The drill

`tests/drill/run` makes ten changes under load: the price up and down, three service keys, a participant's key, an officer's token, the authority with every node's key, and both groups to five replicas and back.

| Run, once each | Result |
| --- | --- |
| The reference load with stock wallets, a release build, 32 idle cores | The worst window was 0.051 s over the floor, against a target of 1 s. The slowest payment took 17.22 s, and the longest gap between commits was 2.02 s. The changes took 162 s, most of it waiting for each one's block. |
| The independent check, on four busy cores | All 83 checks passed. |
| A small load, with `--every-backup` | The chain went on from each of 11 backups, and each audit was clean. |

The price rises by only one wei, which is enough to turn the earlier payment's price away. The generator signs at a price that it reads once, so a larger rise would have measured only that.
The drill removes the replicas that it added, and so never the leader. `resizing`, among the cluster tests, removes founders.
