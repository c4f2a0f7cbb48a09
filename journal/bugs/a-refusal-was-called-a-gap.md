# Sends behind a refused leg were told that a nonce had not arrived

- **Topic:** Rules of the chain

**Found by** a model that tested outages from outside.

**How it showed.** Harrowgate was cut off for three minutes at 1,500 transactions a second. Of 375,579 transactions, 5,335 legs were overtaken by banks' edits, and 36,484 more were refused behind those.
35,591 of them got `nonce_gap`, although their wallets had sent every nonce.

**Cause.** A refusal blocks its sender only until the next cut. In a stall a wallet hears of no refusal, and goes on sending for minutes. When the backlog runs, those transactions are queued as early, and time out.

| Option | Verdict |
| --- | --- |
| Block the sender until the nonce is filled | A wallet that signs a batch again would lose every transaction that overtook the first on its way to the log. |
| Keep them queued until the wallet can have heard | A block would depend on when Harrowgate answered, which the log does not record. |
| **Keep the queue, and choose the reason by the missing nonce** | Chosen, for protocol version 4. If that nonce has a tombstone, the reason is `earlier_transaction_refused`. |

It needs no new state. A price floor has forgotten which nonces its tombstones had, except the highest, so every nonce up to that one counts as refused. A wallet with a floor and a true gap below it therefore
hears of a refusal, which it has had too.

**Tests.** The last three in `version_4` of the chain's tests. The independent check allowed this reason only within a block of the refusal, and now also allows it while the refused nonce is unused.

The same workload on 17 processes then refused 6,036 legs and 40,951 transactions behind them, all with `earlier_transaction_refused` and none with `nonce_gap`.

**What remains.** As many transactions are refused as before, since a dropped leg takes its sender's later ones with it. Only the reason has changed.
