# Round trips between sites

- **Topic:** Builders and provers
- **Summary:** A payment pays for three commits and one round of confirmations, since the leaders gather at one site. Confirming before the proof was quicker, but weakened a promise.

## The problem

At three sites 80 ms apart, the worst window was [1.3 s over the floor](sites-in-the-bench.md), and 1.2 to 2.8 s when a site was lost. A stock wallet took a median of 1.3 s just to prepare and send in release 0.3.0.
The targets are 0.5 s, 1.5 s and 0.5 s.

## The count

With a round trip of 80 ms, and a wallet 20 ms one way from any site, these are the milliseconds that distance adds for the payment that just misses a cut. They were counted from the code.

| Step | Before | Roofline | Why it cannot go |
| --- | --- | --- | --- |
| Wallet to rpc node to the log's leader | 60 | 60 | The log has one order. |
| The cut commits | 80 | 80 | It must outlast a site. |
| The lead builder hears of it | 0 to 80 | 0 | |
| The block's last holds wait for the call before them | 0 to 160 | 0 | |
| They commit | 80 or 160 | 80 | A leg is dropped before its proof, so the proof waits for this. |
| The order goes to a prover, and the proof comes back | 0 to 200 | 0 | |
| Confirmations | 80 | 80 | Every participant's verifier checks the proof. |
| The submission reaches the leader, and commits | 80 or 120 | 80 | That is what makes it final. |
| The rpc node and the wallet hear | 20 to 100 | 20, or 60 at another site | |
| In all | 400 to 1,040 | 400 to 440 | |

So the roofline is three commits, the confirmations, and the way in and out. A stock wallet adds its connection (40), its fill (40 and one read, 80), and a read before its receipt (80).
A lost site adds the election: 510 ms of silence, and three round trips for the pre-vote, the vote and the first entry.

## What was built

The gains are from the count, unless they say that they were measured. The machine was too busy to time 40 ms reliably, change by change.

| Change | Gain by itself |
| --- | --- |
| A block's last call for holds does not wait for the one before it | 40 ms on average and 80 at worst; twice that for a distant builder |
| The lead builder is at the site of the ledger's leader | 120 to 200 ms |
| The log's leader is there too | 40 ms |
| A leader feeds its own site if it is alone there | 80 ms for the builder, and 40 for the first rpc node to hear |
| [Provers lease their jobs](a-table-of-jobs.md) from the log's leader, and push their proofs | About 100 ms |
| A far follower [reads in one round trip](one-round-trip-for-a-read.md) | 80 ms a read |
| An overdue call asks its own site's replica who leads, over connections that are kept open | Up to 320 ms for each frozen replica that it would have tried, and a handshake |

**Two calls for holds.** Real pipelining would name a predicted end of the list, and fail whenever calls overtake each other. Harrowgate already accepts a call that starts with entries that it has, so the last call simply repeats the one before it.

**Which leader follows which.** The log follows the ledger, and the builder follows the log. The builder needed no new rule: a standby judges the lead against its own round trip to the log's leader, so one beside that leader finds a distant lead slow.
A handover stops writes for about four round trips, so equal voters also stand in the order of their sites. In all six losses of a site in two runs, both groups went to the same site, and no handover was needed.
A fixed home site was not built, since its return would cost a second handover for nothing.

## The design that lost: confirmations before the proof

Commit 675b48e0 has the lead gather confirmations in the proof's last second. That saves a round trip: from seal to final, less the proof, the median was 95 ms with it. It also hides a verifier that is slow to answer.
The argument for it was that a confirmation signs the block alone, and that Harrowgate checks the proof with the same function, so the same blocks could commit.
But the promise is that each participant's verifier accepts the proof, and no verifier saw one any more. That is a weaker promise, so it was taken out again.

With the check, the trip cannot go: the proof must reach a verifier at another site, and the answer must reach Harrowgate. Having provers push their proofs to the verifiers would take just as long.

## Not built

- **Proving before the last holds are answered** would gain 80 ms, but breaks the promise that a bad leg is dropped before the proof.
- **Followers that infer a commit.** At a site with two of five replicas, those two and the leader are a majority, so they could know 80 ms sooner. That reaches into openraft and the bad-disk rule.
- **A held receipt with no check of the head at its end** would gain a stock wallet 80 to 100 ms. A check at the start of the hold would keep the promise, but costs one more call for each payment. It was built later, as below.

## Measured

These ran once each, in unoptimised or partly optimised builds on 3 cores of a machine with a load average of 30 to 300. They had 100 payments a second, 3 participants and 5 s proofs. The first two rows had five replicas a group, which nearly filled the cores.
**All but the first row, and the paragraph below the table, had the early confirmations,** so add 80 ms to their times until final.

| Medians, in ms | Cut to seal | Seal to final, less the proof | A stock wallet prepares and sends |
| --- | --- | --- | --- |
| Before | 542 | 370 | 1,263 |
| All but the provers' change | 332 | 258 | 902 |
| The same, with three replicas | 177 | 193 | 490 |
| With the provers' change | 175 | 95 | 463 |
| Roofline, with early confirmations | 160 | 80 | 360 |

With no stock wallets, the last build's worst window was 0.34 to 0.38 s over the floor in the eight phases with no fault. With the leading site killed, frozen and cut off it was 0.79, 0.85 and 0.84 s.
Those faults struck before a cut. One that strikes just as a commit begins should cost about 1.2 s. With a fifth of the payments from stock wallets, and a fifth of all with legs, a calm run was 0.67 s over.

With the verifiers' check back, the three sites were drained and restarted in turn under the same load. No call of a stock wallet failed. Each handover took 0.36 to 0.56 s, and the worst window was 1.7 s over the floor.

A wrong guess: a stock wallet heard 175 ms after the commit, which looked like two reads. It is one read, its wait for a slot, the 40 ms to a distant rpc node, and the way out.

## At the reference load

In a release build, lost sites met their target. A calm chain did not: it was 0.76 s over with a tenth from stock wallets, which took 0.55 s to prepare and send, and 0.63 s over at 20,000 a second.
With stock wallets, the slow payment spent 450 to 590 ms until it was accepted, 190 to 205 from cut to seal, 180 to 190 from seal to final beyond the proof, and 165 to 180 hearing of it. So a block is within 80 ms of its roofline, and the rest is the stock wallet's two reads.
At 20,000 a second, cut to final took about 500 ms beyond the proof, against a roofline of 320. The reference load with no stock wallets was not run.

## The last round trips

A stock wallet at a far site was counted again, with the 2 ms that the injector's timers add to each hop. It pays 41 ms to connect, 286 for its fill and 229 for its send, which makes the 0.55 s that had been measured.
Of the fill, 44 ms is the wait of the last legs for the call for holds before theirs, and 88 is their commit.

One release build had a switch for each change, and each was turned off in turn. Runs lasted 20 s on four cores of a busy machine, at 300 payments a second, of which 30% had legs and 30% were from stock wallets. Three rounds were planned, and the last was cut short.
These are the runs in which the lead builder was at the leaders' site.

| Turned off | Prepare and send, median, in ms | Worst window over the floor, in ms |
| --- | --- | --- |
| Nothing | 488, 475 | 740, 717 |
| A held receipt's check of the head begins with its hold | 484, 485 | 818, 800 |
| Five calls for holds overlap | 525 | 768 |
| Batches leave every 8 ms, and not after ever longer waits | 493, 484 | 729, 675 |

So the receipt gains about 80 ms, and the holds about 40 in the one run. **The batches were counted at 24 to 30 ms, and gain 7 at most, which is noise.** The early check needs no call of its own after all, since checks are shared and numbered. A front cannot use it, because another rpc node may answer in the end.
Two more changes were not timed by themselves. The lead hashes a block's state while its last holds are answered, and a second copy of a proof leaves the provers beside the leader to the next block.

**The lead builder stayed at the wrong site in one run of three.** Three of those ten runs were 250 to 280 ms slower, with one round trip more in the seal, one in the commit and one in each fill.
The first guess was a feed from a far replica. A follower with raised patience could indeed stay on one for good, and that was mended, but the slow runs went on. The second was that Harrowgate's commits took a roll call, but banks' edits were as quick as ever.
The cause was the ring. Only the builder beside the leaders finds a distant lead slow, and that moved it up one place. If the third site's builder was ahead of it, nothing happened. The logs had hidden this, since the near builder seals first whoever leads.
A standby now also passes those that leave a slow lead in place, one in each block interval. No slow run was seen in the four that followed, and the simulation has the case.

[The manual](../docs/deployment.md#what-distance-costs) has the figures at `53a8738f`. At the reference load a block is sealed 177 ms after its cut, and final 185 ms after its proof. With the timers, the roofline is 168 for each. At 20,000 a second they are 189 and 194.

Two runs still miss 0.5 s.

- **With stock wallets,** 0.60 s. The count gives about 0.52 for that mix, so only one round trip less would do. Followers that infer a commit would take one from the fill and one from the send.
- **At 20,000 a second,** 0.55 s. Five of its six fixed windows were 0.46 to 0.49 s over. In the run one block took 336 ms to seal, probably for wrong predictions among its last legs. One in eight also waits for a far prover, since the bench puts seven at a site where eight are needed.

**Wrong predictions also bound the rate.** The builder's copy is a commit behind Harrowgate, and each mistake costs a call. On separate machines at 100,000 a second, with commits of 140 to 170 ms, about 40% of calls met one, the standbys joined in, and the chain carried about 17,000 a second. Nothing was built for that.
