# Paying once from a shared wallet

- **Topic:** Wallets and the public ports
- **Summary:** A payment keeps its nonce until every copy is finally refused.

**Problem.** The advice of 0.1.0 was to sign everything again from `nextNonce` on `refusing`. That moves payments to other nonces while their first copies
can still run. With a bad leg at nonce 0 and a payment at nonce 1 that a slow node delivers late, the payment runs at both. With two workers on one wallet it paid 28 of
3,920 payees twice. The same advice was in the message of `earlier_transaction_refused`. `tests/payout` keeps the first case, to show that its check can fail.

## When a payment may move

A model of one sender explored every interleaving of late copies, refusals and other signers.

| Policy | Result |
| --- | --- |
| Move on `refusing` | Pays twice. |
| Move on `nonce_too_low` | Pays twice: the other transaction may be a copy of the same payment. |
| Move when the nonce is spent and there is no receipt | Pays twice, at a node that is behind. |
| Move on a `null` status that was read before the nonce | Pays twice. |
| Sign again only on the final `refused` | Safe, but each bad leg costs the payments behind it a finality time. At 100 a second with 1% bad, good payments took 24 s at the median and up to 103 s. |
| **Sign again at the same nonce at once, and fill a gap with a transfer to oneself** | Chosen. It costs 21,000 gas for each bad payment. |

The model also lets a payment move when the finalized nonce is past it and each copy is then `refused` or `null`. The example does not use that. It acts only on a receipt of
one of its own transactions, which no stale reply can invent, so it need not read the header that marks stale replies, or trust the balancer to pass it on. The rule is needed only if
something else signs with the key. The likeliest such thing is the same program with a newer copy of the file, and then paying again is just wrong. So a worker stops instead.

## Other choices

- **Filling the gap with the next payment** saves the filler's gas. But a nonce would then belong to two payments, and the second could be bad too. With one payment for each nonce, a
  unique index in SQLite states the whole rule.
- **Estimating first** would catch most bad legs before they take a nonce. It cannot see an allocation's funds or a later revocation, so the repair is needed anyway, and it would be a second path.
- **A leader among the workers** needs a lease, and a paused leader still sends afterwards. Instead each worker writes a copy only if the newest one in the file is still the one whose status it read.
- **Following each transaction,** by polling or by subscription, means 1,700 open statuses at 100 a second, and a subscription must be rebuilt after each fault. The pending nonce already names the first
  nonce that needs anything, so a worker reads statuses only from there on, which is usually nowhere.
- **A window of 64 nonces.** A refusal takes the later transactions with it, and with 1% bad, a backlog of n that is sent whole is signed about n²/200 times. The window bounds each refusal's cost. No other size was tried.
- **The filler goes alone.** The calls of a batch run in no order, and a copy that overtakes the filler is refused again.

A withdrawal's ID settles only once, so withdrawals alone would hide a wrong policy. That is why a fifth of the driver's payments are plain transfers.
The figures are in [the example's README](../examples/payout/README.md#test).

## What the runs showed

- **Lost blocks.** In a run of 1,500 payments, the recipient was frozen and unfrozen four times, which discarded 31 blocks. Two payments lost their nonces to fillers without being finally at fault, and were
  paid at new ones. The books agreed. So the path that moves a payment is needed, though rarely.
- **The round trip is the limit, not signing,** which takes 0.6 ms. With calls of 36 ms, 3,500 payments with 5 s proofs had a p99 of 0.34 s over the floor, and a payment's last copy was sent within 0.31 s at p99.
  When an overloaded machine stretched many calls to between 0.5 and 1 s, the wallet fell below 100 a second and a queue built up in the file. A larger window would save only part of that, since each bad leg costs
  a read of the nonce, a read of the statuses, the filler and the new copies, one after another.
