# Paying by the caller's ID

- **Topic:** Wallets and the public ports
- **Summary:** A payment has one live attempt at a time, in a store that only adds records.
- **Overturned by:** [a-verdict-never-changes](a-verdict-never-changes.md), for how a store is made

The client packages made one signed transaction safe to repeat. A payment provider still had to save the bytes, resume after a crash, and know when to sign again. The payout example takes 925 lines for that and its books.

| Design | Why it lost, or won |
| --- | --- |
| The payout example's: bind each payment to a nonce, and fill the gap that a refusal leaves | It signs 64 payments for each round trip. But the store must own the wallet's nonces, and needs transactions. |
| No store: derive the ID in the access list from the caller's, and search the chain after a crash | A search cannot see an attempt that is still on its way, and needs the index of wallets. |
| **One live attempt at a time, and the node gives each nonce** | Chosen. A new attempt is signed only when the last can never run, so it may take any nonce. The store needs only "add unless present". |

The first and the last are built, and [compared below](#the-payout-example-on-the-payer).

Two things were not in the first sketch:

- **The verdict is saved too.** Without that, an attempt that was reported as `expired` could later be rejected as `nonce_too_low`, which is a reason to sign again. An ID that was "not paid" would then pay.
- **Every attempt counts as resumed.** Another process may be sending the same saved bytes, so a rejection that may not last, such as `insufficient_funds`, settles nothing even for the process that signed them. Its `acceptBefore` ends that doubt after a minute.

The store's folder must exist, since making it would turn a failed mount into a second run of every payment.

## What a tester found

A model that tested the packages found two faults of one kind: `pay` was careful only once it had signed.

- In an overload, `/wallet` gives a fill with the prices alone, and `pay` signed it. 37 of 200 payments threw a `TypeError`, and in Python 3 of 40 a `KeyError`. The connection now takes such a fill for no answer, for every caller.
- The time limit began after signing, and again with each attempt. One limit now covers the queue, the store, the fill and the signer.

So that a caller has only three cases, a failed estimate is now a saved `not paid`, and no answer from the chain is `unknown`. Errors of the caller's own store or signer still throw, since a loop on `unknown` would hide them for ever.

## Tokens and deadlines by default

A transport sees only signed bytes, so it cannot add `acceptBefore`. `kestrelWallet` makes the library's whole client, with the deadline and the tokens.
A token is signed only after a node's first 401. That costs two round trips once, but a public chain never gets a token and never wakes a remote signer.

The default had a cost that no test showed: a request with any access list missed the light estimate. Short lists now get it.

| An rpc node's CPU for one fill, in three runs | Before | After |
| --- | --- | --- |
| With the packages' ID and deadline | 206, 234, 220 µs | 103, 117, 133 µs |
| With no access list, which is the floor for this change | 107, 120, 123 µs | 107, 107, 134 µs |

A script made 9,600 fills of one transfer over 64 connections to a `devnet --quick`, read the node's CPU time from `/proc`, and checked each reply's gas. Release builds of commits `41a07fd4` and `64aaee09` ran alternately on an idle 32-core AMD EPYC machine.

## The payout example, on the `Payer`

The aim was to shrink the example from 925 lines to about 150. It was rebuilt on the `Payer` in commit `64aaee09`, and the next commit took that back. Reading its tests showed four guards that the `Payer` lacked:

| Guard | In the packages |
| --- | --- |
| An old copy of the file must pay nothing. | `firstNonce` |
| A node that has missed a recovery is not believed after a restart. | Only in that commit |
| A payee's code cannot run up the fee. | `mostGas` |
| A sender under a price floor outbids its own prices. | Always |

The old check of an old copy, that the pending nonce is not past the file's, is not enough here. A copy may know an attempt that was refused, and not the one that then paid at the same nonce.
So each attempt's hash is saved under its nonce, and the transaction before the next nonce must be one of those. A failed estimate needs the check too: the gateway reverts a withdrawal that it has made, which an old copy would have recorded as not paid.

| | Its own engine | On the `Payer` |
| --- | --- | --- |
| Lines | 925 | About 550, of which the worker and the store are 185 |
| 600 payments at 100 a second, with a floor of 1.5 s: p99 in three runs | 1.60, 1.60, 1.61 s | 15.3, 15.6, 15.2 s |
| The rate that it reached | All 100 a second | About 30 |
| The same on three cores of a busy machine, once | 2.1 s | 58 s, or about 10 a second |

```sh
tests/payout/run --payments 600 --no-faults --block-ms 500 --proof-ms 1000
```

The three runs were of the same two builds on the idle machine, with new seeds. Every good payment was made once, as it also was on the `Payer` under the driver's faults. The guess beforehand was 60 a second.
The `Payer` waits for a fill, three synced writes and a send before the next payment can take a nonce, and the engine shares those between 64 payments. Where its 33 ms go was not profiled.

So the example keeps its engine. Even on the `Payer` it could not reach 150 lines, since 365 are its commands, its checks of CSV files and its reconciliation.
The next step would be a `Payer` that, as a wallet's only signer, counts nonces itself and fills and sends many at once. It must then fill the gap that a rejection leaves, which is most of the old engine.
