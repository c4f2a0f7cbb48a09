# The independent check of release 0.6.0

- **Topic:** Testing
- **Summary:** No loss and no wrong outcome, balance or receipt in 23 million judgements, but 6 of 12 scenarios failed a lesser check.

A model that wrote none of the product listed its promises, recorded what clients sent and got back while nodes failed, and judged the record with its own code. The build was `bc824178`, after the last fix. No failing scenario was run again.

## What ran

Each scenario had 3 replicas of each group, 3 rpc nodes, 2 fronts and 4 participants, with about 80 sends a second, and with banks and officers at work. The numbers in the last column are those of the failures below.

| Scenario | Faults | Signed | Judgements | Result |
| --- | --- | --- | --- | --- |
| Random faults | 93, of 13 kinds | 5,826 | 508,446 | **Failed: 1** |
| Every node killed | 5 times | 2,535 | 263,679 | **Failed: 1** |
| A deadline of 5 s | 56, with whole roles away | 3,418 | 415,029 | **Failed: 2 and 3** |
| A private chain | 91 | 2,757 | 297,067 | **Failed: 2** |
| Sites 80 ms apart, with a deadline | A site lost 7 times | 2,774 | 336,015 | **Failed: 3** |
| A deadline | A forced log, and a restore from a backup | 3,784 | 501,358 | **Failed: 4** |
| A plain chain | A restore from the archive | 2,412 | 242,389 | Passed |
| A private chain with a deadline | The same | 229 | 75,815 | Passed |
| A plain chain | A backup, a forced ledger and a forced log | 5,690 | 557,649 | Passed |
| A private chain with a deadline | A forced ledger, and a backup | 3,423 | 464,015 | Passed |
| A deadline | A forced ledger, and the archive | 6,159 | 755,567 | Passed |
| Harrowgate killed for 9 s | 4 times | 2,984 | 391,591 | Passed |

The first eight ran side by side and starved the machine, so they played only 4 of their 11 disasters. The next three played the other seven. One scenario was stopped after 12 s, unjudged, and begun again with the same seed, since the manual's steps after a forced log had changed.

**At 36,000 a second** for 62 s, the bench gave the load and nine faults, at three sites with a deadline of 14 s. They included each leader's loss, the leading site's, and every prover's for 13 s. Of 2,254,355 payments, 2,042,137 became final and 212,218 were refused, 205,017 of them as expired in the provers' outage.
None of the tester's 18 million judgements of that history failed. Eight polls could not be judged, since a history does not say which replies were marked stale.

The checker caught all 15 records that were doctored for it.

## The failures

1. **`openTransactions` stayed above 0** after every outcome was final. A transaction leaves that count only once its block is on the node's disk. A slow disk shows this by itself, and that it caused these two failures is inferred.
2. **A front ended 7 of 144 subscriptions** when an rpc node failed, where it should have moved them. Clients were told, and nothing was skipped. The front gives up if its one attempt to resume fails, but the cause is not established.
3. **Open statuses had no `finalBy`,** 8,129 times. A node gives none for a payment that was accepted 5 s or more after it last heard Harrowgate, which the manual did not say until the tester's trials. Injected faults explain all but 501. Those fit a node that lagged, which a client cannot see. No `finalBy` that was given was wrong.
4. **200 calls failed at fronts with no fault injected.** For 12 s the nodes said that they were behind, most likely because the machine was starved.

The first two are [known issues](../README.md#known-issues).

## Not checked

P10 to P12, upgrades, the lease, a damaged archive, lying nodes, the client packages, signatures and state roots.

## Beside it, on the same build

**Earlier bugs' scripts.** Another model ran 298 cases that reproduce the bugs of earlier releases, adapted to this one's documented breaks. Of those, 269 held, and 5 more held when they were repeated after a set-up that had failed on the overloaded machine. Nine need releases before 0.5.0, and were not run.
The other 15 still show, all for documented reasons: limits of a restore, the defaults of alloy and viem without a client package, and the tokens of a trial on loopback. On release 0.5.0, 21 of the 27 cases for its losses and wrong answers show, so the adapted scripts can still fail.

**Upgrades from the real 0.5.0.** `tests/upgrade/from-release` passed: host by host, back, forward again and activated, with that release's examples unchanged. So did `mixed-releases.toml`, with a wait of +2.4 s, and `rolling-upgrade.toml` at 400 a second with 2 participants, at +0.23 s. Neither turned anybody away.

**A newcomer,** on a build from just before the last fixes, built the Debian package and ran the demo from it. It deployed three sites by the manual, wiped every host, and had a final payment again about 50 s later. It was stopped by the participants' key files, which the recipe left out, and had to read the packaging script. The manual now covers both. It did not try the systemd unit.
