# Deadlines

In a stall of 60 s, a payment that its till had given up on after 20 s was made at 61 s. A contract that checked the block's time did not prevent it, since blocks keep their timestamps. Kestrel could never say "not paid".

## The decision

Harrowgate enforces one limit for the whole chain, with [a mark, and a cut-off for each block](../docs/deadlines.md#how-it-works). Only its clock counts, so the answer is definite while everything else is down.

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
- **An objection does not go back to its block's opening.** The other losses do, for a new cut-off.
- **What is spared is bounded by a time as well as a position,** since a log that has lost records gives their positions to later ones.
- **What the last final block had deferred is not spared.** It lies in the spared part of the log, but may have been called expired, and a replay on another state can find it light and run it. Giving such calls no early answer would not do, since a block that defers one can commit after it has expired. So each block's record of refusals also names them.
- **Only a commit that somebody heard counts.** A block that was confirmed, or whose submission is in the archive, may have missed its deadline.
- **The times of acceptance are in the manifest,** as a digest. Otherwise a peer could forge them in the history that it serves.

## What has been shown

The simulation has each case of the table above that should be free, and checks deadlines under random faults, restores and notices. On real processes, one small run of the bench had 300 transactions a second, 2 s proofs and a limit of 10 s, on four cores of a busy machine. Every prover was dead for 25 s.

| | |
| --- | --- |
| Expired | 7,516 of 15,120, in 3 misses |
| From `finalBy` until a subscriber heard `expired`, for 6,282 | 66 ms at p50, 280 ms at p99, 371 ms at most |
| The head moved after the provers returned | 2.2 s |

That run also found that the bench blamed each expiry on a leg.

These have not been run: `workloads/faults/deadlines.toml`, at 30,000 a second; the sweep of lost machines and a rolling restart with 5 s proofs and 10 s; a lost site with 40 s; and a timed comparison with the setting off. With it off, each block still hashes its times of acceptance, and history stores one for each outcome.
