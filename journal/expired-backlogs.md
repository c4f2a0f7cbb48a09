# Expired backlogs

- **Topic:** Wallets and the public ports
- **Summary:** No rule for cut-offs can catch up while an expiry costs twice a payment, so rpc nodes take no send behind an expired backlog.

**Problem.** With [deadlines](deadlines.md), [one stall could end all payments for good](bugs/one-stall-expired-every-later-payment.md). An expiry leaves a tombstone, at about 14 µs against a payment's 7 µs. So above half load, a backlog grows while it is refused.

## The rule

1. An rpc node sheds every new send while the first transaction past the committed head is older than the time to settle.
2. A late block always names the present cut. An expired backlog no longer gets a block of its own.

The backlog is then at most one time to settle of traffic, unless Harrowgate itself was away. At worst the mark passes all of it, its blocks include nothing, and such blocks are never late. So it ends, whatever an expiry costs.
A queued or deferred transaction lies before the head's end, so no wallet can shut this gate.

A fluid model played 432 stalls, with one executor and enough provers. A case *fits* if a late block's round trips, over the executor's idle share, are within the grace. The grid is harsh on purpose, so these are no rates.
The simulation then played a builder, or the verifiers, at 64% load with expiries at twice the cost, and a builder 1 s from Harrowgate. It counts the payments that were not made, of the 60 that were offered from 60 to 90 s after the stall.

| Rule | Model: never recover, of 432 | Of the 315 that fit | Simulation: busy | Distant |
| --- | --- | --- | --- | --- |
| Neither part | 279 | 165 | 60 | 10 |
| Only the present cut | 281 | 179 | Fails | 0 |
| Only the gate | 149 | 58 | 0 | 12 |
| **Both** | 20 | **0** | **0** | **0** |

## Choices

| Option | Verdict |
| --- | --- |
| Give the backlog its own block only if it is large, or has gained on the log | It mends the distant chain, and not the busy one. |
| Tune the grace, or lose blocks early | A hostile builder could then expire all that is in flight. |
| Shed at the gate, before the signature | It is cheaper, but a resend must still hear `expired`, and that is how a payer learns that it may sign again. So the judge sheds what would have passed. The gate still bounds the checks. |
| Go by the mark alone | The mark stays where it was when the limit is lengthened or turned off, though new sends would then have time. So the transaction must also be older than the present limit. |
| Make an expiry cheaper than a payment | It is worth doing, but changes a hashed rule, and is not done. The gate does not depend on it. |

## An overload with no fault

At 5,000 a second, a verifier that could do 4,000 fell behind by the time to settle, and the rate fell to 0. The gate counted its queue in transactions (200,000), and not at all under 4,000 a second.
With the rule above alone, such a chain would pay, miss and shed by turns. So the gate also closes when the oldest proved block had waited half of the slack by the time that its parent committed.

- The other half is for what has been accepted already. By arithmetic it absorbs an overload of about one and a half times. A larger one still misses, and then recovers.
- A stall is left out, since shedding would not end it, and a short one expires nothing.
- It takes 4,096 waiting transactions, so that mere distance closes no gate.
- A builder that is too slow at under 4,000 a second is still noticed only once a backlog has expired.

## On real processes

These are single runs of release builds, on four cores of a shared and very busy machine.

| The chain | The stall | Before | After |
| --- | --- | --- | --- |
| 3,000 a second, at 70% of its verifier | The provers, for 20 s | Nothing paid in 150 s | All paid from 30 s after it |
| 4,000 a second, with a builder as busy as at 100,000 | The builder, for 15 s | Nothing paid in 60 s | All paid from about 42 s after it |
| 5,000 a second, which is too much for its verifier | None | Fell to 0 within a minute, in its finder's runs | 4,479 a second paid, and none expired |
| Two a second, with nodes 600 ms apart | The builders, for 15 s | 0 of 119 paid | 120 of 120 |
| Four a second, with 15 s proofs and 40 s to settle | The provers, until 12 s before the second miss | 41 of 152 later payments expired, and the first was made after 31 s | 0 of 35, and after 46 s |

**The busy builder's 42 s are longer than we expected.** When the first block of the backlog had committed, the next transaction was behind the cut-off but not yet behind the mark. So the gate opened for some seconds, and those sends expired too.
Closing it whenever a block in flight refuses a transaction for its age would end that. But every freeze that expires one payment would then shed everybody's for a proof.

**The last row shows the cost.** The provers spend one proof on blocks that then miss, and one on the backlog. So sends were shed for two proofs, and payments resumed after three.
