# No read is answered on a guess

- **Topic:** Wallets and the public ports
- **Summary:** Without Harrowgate, a read waits for what every other rpc node has shown. A failed poll gets HTTP 429, for ethers.

**Problem.** A node whose check of Harrowgate's head failed gave its last block's answer with a stale mark, unless it knew that it was behind. Stock clients cannot see the mark, and a node needs seconds to learn that. A model that triaged the open bugs measured two results on release 0.5.0:

- With one node hearing Harrowgate 2.5 s late, proofs of 0.3 s and the worst routing, viem called 13 of 16 refused withdrawals a success.
- At the default timing, a node that had just been cut off gave viem a balance of 0 after a successful receipt, until 3.1 to 3.6 s after the cut.

[Two](bugs/old-answers-from-a-cut-off-node.md) [fixes](bugs/a-stale-null-made-a-refusal-a-success.md) had each narrowed the guess. It stayed, because a node cannot tell its own cut from an outage, in which reads must go on.

## The decision

The node need not know which it is. It must only not go back behind what a wallet has seen, and all of that came from some rpc node. So when the check fails, it asks every other rpc node for its head, and waits until it has the highest. That needs no clock.

| Option | Verdict |
| --- | --- |
| Fail every stale read | Exact, but no stock client could pay or wait while Harrowgate is away. |
| Wait 3 s, until the node can tell a cut from an outage | Still a guess, since a node that is cut off from everybody learns nothing by waiting. |
| Ask the peers, and fail every read unless all reply and none is ahead | The first sketch, of 30 lines. It ended both bugs. But with one rpc node down, an outage would fail statuses, which must answer `unknown`, and a node that lags would fail where it could wait. |
| **Ask the peers, wait for their head, and say for each method what it needs** | Chosen. viem now says `reverted` for 8 of 8 such withdrawals, and 0 of 60 reads failed in an outage. |

Only the sketch and the last were built. `Need`, in `crates/rpc/src/api/freshness.rs`, has the methods' classes. A new method must name one, so none is lenient by default.

**The `null` receipt.** It misleads viem only if another transaction has the same nonce. Whatever blocks the node lacks, that one must be in the log, which the node can read to its end without Harrowgate.
So with a peer down too, `null` is still given unless two of the sender's open transactions may share a nonce. That replaced a patch which failed any sender that was being refused and had others open, and missed the case in which the node had not heard the denial.

**What a payment reads.** A pending nonce from an old head can be too high, and the payment is then refused for its gap. An outage does the same when a leg is denied later. So these reads do without a peer that is silent, as long as the log answers.

**Nodes of release 0.5.0** refuse the new call, but so does a node that is starting, which must not count. The versions in a connection's hello do not tell the two apart. A call that every release serves only once it has started does.
In a cluster of 0.5.0 with one new rpc node and one new front, 0 of 80 reads failed in an outage.

## ethers dies of the error

ethers polls outside any promise that its caller holds. A model that tried public bug reports saw 6 of 6 services die behind HAProxy with its default checks, when one of two nodes was cut off three times for 6 s. With quick checks hardly any died, but only because the node guessed for its first 3 s. So the fix alone would have made that worse.

| Option | Services that died, of 6, in two runs with default checks and three with quick ones | Verdict |
| --- | --- | --- |
| Release 0.5.0 | 5, 6; 0, 0, 1 | |
| Hold every failing receipt for 8 s | Not built | It passes a cut of 6 s, and not a lost site. It would also keep a held call at a node that knows it is cut off, where viem now moves on within a second. |
| HTTP 429, which ethers repeats | 0, 0; 0, 0, 0 | One died in an earlier run, most likely of a poll that ethers had batched with a send. Such a request cannot get 429, which promises that nothing took effect. |
| **The same, and the node repeats a poll beside a send for 8 s** | 0, 0; 0, 0, 0 | Chosen. Such a send keeps the reply waiting for that long anyway. The case is too rare for these runs to show a gain, so a test makes it. |

503 would be the honest status, but ethers repeats only 429. A `Retry-After` header would do harm, since ethers reads it as milliseconds.

## Subscriptions

A model that checked a recorded load found that, after a forced recovery, a subscription replayed undone blocks under the new recovery number, in 5 of 5 runs with slow syncs. Reads asked whether the node was behind, and subscriptions whether it had been so for seconds.
A subscription now starts through the same check as a read. One predicate, `may_be_undone`, stops pushes, verdicts on sends and the head beside a send. The same runs now give no undone block, also through a front.

A subscription that is open goes on at a node that is only late. Its blocks are true, and [ending it at once](bugs/subscriptions-at-a-cut-off-node.md) would drop every subscriber in an overload.

**A wrong test hid a third case.** A node with an alarm went on answering until that alarm was on its disk, if its next check passed. When that was closed, one test hung. Its scripted ledger had always named a false hash, so the node had always raised an alarm, and nobody had noticed.

## Cost

- While Harrowgate and an rpc node are both out of reach, reads of the latest state fail after 4 s. Stock ethers and web3.py can then pay only at `/wallet`.
- A node that missed the last commit before an outage, which another has shown, is not ready for all of it. To hand it that commit from the peer has not been tried.
- A bank hears from Harrowgate directly, so it can still know of a block that no rpc node has. The stale mark stays for that.

**Tests.** `guessing` in `crates/rpc/tests/node`, and `tests/clients/cut-off.test.ts`.

**What the first version missed.** A model that tested wallets left a node one block behind, and then took Harrowgate and the other node away. A balance rightly failed, but a send at a freed nonce got a definite `nonce_pending`, and finally refused bytes got `already known`: the judge of sends had its own reading of a failed check. Three reads had been classed as needing no head, too. All now wait as a balance does. So in that state such a send takes 4 s longer, and ends in doubt.
