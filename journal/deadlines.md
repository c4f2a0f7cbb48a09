# Deadlines

- **Topic:** Legs and the hold list
- **Summary:** Harrowgate enforces one time to settle, with a mark that never falls and a cut-off for each block.
- **Overturned by:** [a-recovery-refuses-what-it-cannot-prove](a-recovery-refuses-what-it-cannot-prove.md), for what a restore spares

In a stall of 60 s, a payment that its till had given up on after 20 s was made at 61 s. A contract that checked the block's time did not prevent it, since blocks keep their timestamps. Kestrel could never say "not paid".

## The decision

Harrowgate enforces one limit for the whole chain, with [a mark, and a cut-off for each block](../docs/administration.md#how-deadlines-work). Only its clock counts, so the answer is definite while everything else is down.

| Option | Why not |
| --- | --- |
| A `commit_by` for each block, from its end | In a model with 25 s proofs and a limit of 40 s, the chain never paid again after one miss. |
| A deadline for each transaction, or cancelling | A transaction runs within milliseconds, so removing one rebuilds everybody's blocks. |
| Losing blocks early, when a proof starts too late | A hostile builder could expire all that is in flight after each commit. |
| A new transaction type, or a field, for `acceptBefore` | viem silently drops an unknown field. An access list passes viem, ethers and web3.py. With the time in the address it costs 2,400 gas and 23 bytes, against 4,300 and 57 in a key. |
| Letting the node's fill add the entry | viem drops a list that a fill adds. A transport sees only signed bytes, so the packages wrap the chain or the signer. |
| Letting a restore expire all that it undoes | It would unmake payments that were final. Suspending deadlines would make payments that were called expired. So only the part of the log that committed blocks had covered is spared. |

## What a hiccup costs

Seconds of all traffic that expire, in a model of the rules. It found no fault in 10,000 random schedules, and caught 14 of 14 planted mistakes, but had no legs, kept order, full blocks or restores. The simulation has those.

| Limit / floor | 20 / 17 | 40 / 17 | 10 / 7 | 20 / 7 |
| --- | --- | --- | --- | --- |
| Longest free stall of verifiers | 3 | 23 | 3 | 13 |
| The same, whatever wallets do | 1 | 7.7 | 1 | 4.3 |
| A stall 1 s past the first row | 17 | 24 | 7 | 10 |
| Verifiers away for 60 s | 73 | 60 | 63 | 56 |
| All provers restart in 1 s | 17 | 0 | 7 | 0 |
| A bank with a leg in flight is frozen | 13 | 0 | 3 | 0 |

## What building it changed

- **Every block closes with its age,** even an empty one. Otherwise its cut-off stood for its age, and one miss caused the next.
- **A cut-off that depends on Harrowgate's time moves in steps** of a quarter of the grace. Otherwise no builder could predict it, and each late block cost a wrong prediction.
- **A transaction that expires on arrival takes no item in the block's order.** At 30,000 a second, a stall would have filled the room for kept orders in under a minute.
- **A first limit waits for the blocks in flight,** which have no cut-off and so cannot miss. A chain that turns deadlines off goes on naming its last mark, so that nothing which expired can return.
- **One stall counts as one miss.** With the builders away, the open block misses first and each ended one after it. Counting each made proofs seem slow, and the longer grace then expired payments that had time.
- **An objection does not go back to its block's opening.** The other losses do, for a new cut-off.
- **What is spared is bounded by a time as well as a position,** since a log that has lost records gives their positions to later ones.
- **What the last final block had deferred is not spared.** It lies in the spared part of the log, but may have been called expired, and a replay on another state can find it light and run it. Giving such calls no early answer would not do, since a block that defers one can commit after it has expired. So each block's record of refusals also names them.
- **Only a commit that somebody heard counts.** A block that was confirmed, or whose submission is in the archive, may have missed its deadline.
- **The times of acceptance are in the manifest,** as a digest. Otherwise a peer could forge them in the history that it serves.

## Three wrong answers

Each has a test in `expiring.rs`, which failed on the build before its fix.

**A follower that lied in a review.** Deadlines are waived up to the end of the last block that had committed. The review took a follower's word for that block, an rpc node's word for its end, and an rpc node's word for the mark. We had reasoned that a liar "only adds", which is safe for refusals and the reverse for waivers. A test with a forged head and a forged journal entry had an expired payment made.

| Option | Why not |
| --- | --- |
| Believe what two followers agree on | One participant has two verifiers, and the only honest survivor may be alone. |
| Ask for the block's confirmations | A confirmed block may have missed its deadline. |
| Believe only the archive | It lags by a second or two, so payments that were shown as final would expire. |

Followers already kept Harrowgate's last signed update, to prove a silent loss. It has the head's end and the mark, so they now keep one for each history, and the review checks the signature. The archive's side reads the end from the commit's own manifest. A liar can still withhold, which any other survivor mends.

**An expired payment ran when it was sent again,** after a restore or a forced log had lost its record. Two models that tested the release found it. The early answer rests on the record's timestamp, and only sealed blocks' refusals were recorded. After a forced log this is the usual case, and no corner: no cut comes while the log is away, so its last records all expire unsealed.

| Option | Why not |
| --- | --- |
| Take the hashes from the log's archive | The last second is not there, and that is what a forced log loses. |
| Say `expired` only of archived records | With the log away, that second would never get an answer. |
| Hold a review after a forced log | It freezes every bank until it has rejoined. |

So an rpc node stores the hashes in its journal of refusals before it shows the new mark. That is one sync for each heartbeat that expires anything, and nothing otherwise. Harrowgate gathers them when the log reports a recovery, before any block opens. Hashes that the log still has are listed too, since only the loss's history is known and not its position. At first it went on after 15 s whatever was missing, which [was a bug](bugs/a-forced-log-let-an-expired-payment-run.md).

**A withdrawal ID read `expired`, and then settled.** Its status went by the first open transaction that asked for it, though a later one was fresh. The choice now passes over expired ones, and is made again if the chosen one expires meanwhile.

## What has been shown

The simulation has each case of the table above that should be free, and checks deadlines under random faults, restores and notices. On real processes, one small run of the bench had 300 transactions a second, 2 s proofs and a limit of 10 s, on four cores of a busy machine. Every prover was dead for 25 s.

| | |
| --- | --- |
| Expired | 7,516 of 15,120, in 3 misses |
| From `finalBy` until a subscriber heard `expired`, for 6,282 | 66 ms at p50, 280 ms at p99, 371 ms at most |
| The head moved after the provers returned | 2.2 s |

That run also found that the bench blamed each expiry on a leg.

The next runs were single ones of release builds, at 1,500 a second with 3 participants in place of 40, on four cores of a busy machine. Each is a file of `workloads/faults` with a `[system]` added.

| File | Proofs and limit | Expired | Worst p99 over the floor |
| --- | --- | --- | --- |
| `rolling-restart.toml` | 5 s, 10 s | 0 | 0.53 s |
| `site-lost.toml` | 15 s, 40 s | 0 | 1.13 s |
| `sweep-losses.toml` | 5 s, 10 s | **50,245**, in 3 misses | 2.79 s |

**One of the sweep's 44 faults stalled the chain for all of its 4 s.** The lead builder and Harrowgate's leader were frozen together, and the standby did not take over. It had been the frozen lead one fault earlier, with calls in flight. So its stream to Harrowgate had learnt that replies take seconds, and as a standby it made no call that could correct that.
The logs pointed there, and a test of the stream showed it. What a stream has learnt now ends with it or after an idle second, and it asks who leads within 400 ms. The sweep has not been run again since.

On real processes, `expiring.rs` now shows that a block which is held up past the mark never commits, that a timely submission can be repeated, and that a freeze and a heavy call expire nothing under a long limit. In the one run that counted them, Harrowgate rejected no submission in the first of those, so the test does not reach that path. The sweep's logs do show it.
Slow proofs have still run only in the simulation.

### Planted mistakes

We planted 19 mistakes in one build, each behind an environment variable, and ran the eight scenarios of deadlines. **They caught 4:** a cut-off from the end alone, a lost block that keeps its cut-off, a restore that spares nothing, and a block that is judged by its cut-off. The random seeds and the cluster tests were not tried, and may catch some of the rest.

| Got past the scenarios | A scenario that should catch it |
| --- | --- |
| The mark falls. A longer limit holds at once. `finalBy` comes from an old heartbeat. | Turn the limit off, and then set two long ones. |
| Slow proofs never get the whole slack, or keep it for good. | Slow proofs after a stall. In a steady state no block misses, so the present scenario never needs that rule. |
| A first limit holds at once. | Set it while an old block waits for provers. |
| A restore forgets the mark, spares new records at lost positions, or lets a status say `expired` of what it spares or during the review. | Read the deadlines before and after the review ends. |
| A queued transaction outlasts the cut-off. A block reports its newest transaction. | An early nonce, and a stall that ends between a block's two ages. |
| `acceptBefore` is ignored, or a late copy drops its sender's others. | The cluster test's case. |
| A backlog shares a block with fresh payments. | A backlog whose refusal takes longer than the grace. |

Those scenarios are still to be added.

### Not met: every prover down at 30,000 a second

`deadlines.toml` ran three times as a release build, with 3 participants, on 12 cores that it filled. No promise was broken, and every transaction got an outcome.

| | Three runs |
| --- | --- |
| Expired, of 6 million | 2.2; 2.0; 2.8 million |
| Turned away | 3.0; 2.3; 2.5 million |
| From `finalBy` to `expired`, at p50 | 0.11; 0.13; 0.10 s |
| The same, at p99 and at most | 0.40 and 1.56; 3.78 and 3.98; 2.13 and 2.49 s |
| The head moved after the provers returned | 15.4; 15.2; 15.1 s |
| Payments were final again after that return, to the next 10 s | 50; 30; 60 s |
| The largest follower | 10.4; 12.4; 13.0 GiB |

Sends were turned away from the first miss on, for about 30 s, and again after each later one. A miss has every follower execute 40 s of traffic again, which is 1.2 million records, and the gate closes meanwhile. After two misses the grace is the whole slack, so whatever waits 2 s behind such a rebuild expires too.
That is read from the progress lines, and no profile was taken. Memory is about 5 KB for each expired transaction, until a commit: only the limits on the backlog bound it.
What stands in the way is that a refusal needs a proved block. A block that refuses everything would have to be cheap to derive and to hold, and it now takes the serial path and keeps each transaction whole.

A timed comparison with the setting off has not been run. With it off, each block still hashes its times of acceptance, and history stores one for each outcome.
