# Edits on notice

- **Topic:** Legs and the hold list
- **Summary:** Show builders each edit first, and apply it where their predictions knew of it. The lead's calls go on one stream.

## The problem

A builder predicts each leg's answer from its copy of Harrowgate's book. In release 0.5.0 an edit applied at once, so one that overtook a predicted leg cost a round trip and all the work since.
Those rewinds grow with the legs, the edits and the distance. At three sites the chain committed 106,000 of 150,000 a second, and 17,000 with a site lost. [A small workload](a-bench-that-flattered.md#the-leaders-site-lost) shows the same on one machine.
The pause after three wrong predictions only bounded the harm, and made banks wait up to a second for it.

## The decision

Harrowgate queues each edit, shows builders its effect, and applies it where their predictions first knew of it. [The manual](../docs/architecture.md#edits-on-notice) has the rules.
Legs are still judged on the real book, and a bank is answered only once its edit has applied, so no promise rests on the builder. The price is one more commit for each edit.

A model that studied release 0.5.0 worked the rules out with a randomised model and a prototype. It rejected these:

| Design | Why it lost |
| --- | --- |
| Judge each leg as of the builder's version | A hostile builder can deny a leg that was sent after its top-up was acknowledged. The randomised model found this. |
| Only harmful edits wait | A bank that flips acceptances forces wrong predictions at will, so the pause would have to stay. |
| Judge on past a denial | Harrowgate cannot know which later legs depend on it, and the running hash makes each run again. Argued only. |
| Write versions into the log | It removes prediction, but changes the log's format and doubles the notice. Argued only. |

Its prototype gave each part's own gain. These are single runs on six noisy cores, at 5,000 a second, with the leaders' site cut off for 24 s and commits of 155 ms. Rates over 5,000 include the election's backlog.

| Rules | Committed a second | Turned away | Worst 10 s, over the floor | Wrong predictions |
| --- | --- | --- | --- | --- |
| Release 0.5.0 | 3,419; 2,523; 3,049 | 40,000 to 56,000 | 2.9; 4.6; 5.8 s | 68; 60; 62 |
| The pipeline alone | 3,482 | 36,000 | 4.2 s | 78 |
| Notices alone | 5,073; 4,861 | 0; 5,280 | 2.6; 1.5 s | 0; 0 |
| Both | 5,277; 5,265; 5,307 | 0 | 2.7; 1.7; 1.8 s | 1; 0; 0 |

So notices give all of the throughput. The pipeline saved edits 25 to 145 ms at a distance, and cured nothing alone.

## Where the build differs from the prototype

These were argued, and not measured against the prototype's way.

**A call names its run, and carries no digest.** In the prototype each call hashed all the entries in flight before it, on the builder's thread and again on Harrowgate's. At 50,000 legs a second and 155 ms, that is 7,750 entries a hundred times a second.
Harrowgate now remembers one number instead: the lead's run that the list ends with, if all of it was as predicted. Only that builder can name it.

**One stream.** The prototype sent up to 48 calls separately, each repeated through every replica in an election, and sorted them at the leader with a 50 ms wait. Two of its runs on starved machines collapsed into elections.
Now they share one stream and none is repeated. After a failure one call goes alone, and a standby never pipelines, since its calls are likely to be stale.

**A write's second turn keeps its first time.** The model gave it a fresh 900 ms, so a bank's own conflicting writes could keep one waiting without bound. Keeping the time alone would let a bank turn notices off at will.
So a write that would have to wait again after 450 ms is dropped, with no record, and its bank sends it again.

**No bank can fill the queue.** The prototype turned notices off at 32,768. Each bank now has its own bound, and is turned away at it.

**Notices come on only when a call passes a fresh version,** and not when it merely names one. Otherwise a lead whose calls stop at a full list would make every edit wait 900 ms.
They go off at once when blocks are lost or a review begins, since no call can pass them then.

**A stale call passes old notices.** A standby's takeover is not enough, because a hostile lead that adds entries quickly keeps every other call stale.

## What the simulation found

The builder's simulation now has hostile banks, and fails on any honest wrong prediction that has none of the known causes.

- My first standby blamed a lead for 5 s and then rested. A lead that won each race for the list's end stayed the lead, and slowed edits again after each 5 s. The blame now doubles for the same lead, and the rest applies only to another.
- One command can now end an allocation's wait with a top-up and begin a new one with a reduction. The check that a deadline never moves had assumed one write to a command.

In 48 of those seeds, with 16,986 legs and 22,548 notices, 104 predictions were wrong: 75 while notices were off, 23 after a rival's pass, 3 after a commit, 2 after a truncation and 1 after an officer's act.
Fourteen of the model's sixteen mistakes are patches in `tests/planted-bugs`. Sixteen seeds catch ten of them, and the other four needed a scenario each. The two that are not planted are other designs: answering a bank early, and judging as of a version.

## Measurements

Release 0.5.0 (`cffc3f29`) and `f71eadf1` ran alternately under the latter's bench, as release builds with the data in memory, on 8 cores of a 32-core AMD EPYC virtual machine. Another cluster ran on the other 24.
`f71eadf1` has notices and the pipeline, and no change to the executor or the gate. The two parts were not measured apart here. Every run is listed, and none broke a promise.

```sh
taskset -c 0-7 kestrel bench workloads/faults/edits-with-a-site-lost.toml --binary BINARY --dir /dev/shm/c \
  --ledgers 3 --logs 3 --builders 3 --rpcs 2 --verifiers 2 --provers 9
```

It offers 5,000 transactions and 1,800 edits a second, at sites 20, 70 and 90 ms apart. The floor is 6 s.

| | | Release 0.5.0 | With notices |
| --- | --- | --- | --- |
| The whole run | Wrong predictions | 99; 84; 86 | **0; 0; 0** |
| | Records run again | 242,946; 354,751; 353,865 | 1,986; 2,496; 2,397 |
| 16 s with no fault | Finalized a second | 4,819; 4,344; 4,287 | 4,960 in each |
| | Worst p99, s | 19.7; 39.2; 41.3 | 7.06; 7.20; 6.63 |
| | An edit's answer, p50, ms | 162; 184; 169 | 151; 151; 153 |
| | An edit's answer, p99, ms | 967; 1,605; 1,132 | **286; 279; 304** |
| 30 s without the leaders' site | Finalized a second | 1,768; 882; 849 | **4,953; 4,950; 4,951** |
| | Turned away, of 150,000 | 93,480; 111,560; 111,540 | **0; 0; 0** |
| | Worst p99, s | 23.2; 34.5; 36.3 | **6.91; 7.21; 7.33** |
| | An edit's answer, p50, ms | 396; 424; 419 | 349; 351; 348 |
| | An edit's answer, p99, ms | 1,964; 1,830; 2,205 | 2,047; 1,830; 2,049 |

**These overstate the gain.** The workload slows each builder by a factor that suited a quieter machine, and here release 0.5.0 had begun to collapse before the cut. [There](a-bench-that-flattered.md#the-leaders-site-lost) it committed 3,701 to 3,978 a second after the cut, with a worst p99 of 8.3 to 8.8 s.
The first phase's worst window includes payments that were in flight at the cut. The second phase's p99 for edits is the election, which is over 1% of that phase.

The price shows at one site. This is the reference load for 25 s, with 4 s proofs and two confirmers, on the same cores.

| | Release 0.5.0 | With notices |
| --- | --- | --- |
| An edit's answer, p50, ms | 11; 11; 10 | 12; 12; 13 |
| An edit's answer, p99, ms | 21; 21; 20 | 27; 29; 29 |
| Worst p99 over the floor, s | 0.06; 0.06; 0.05 | 0.04; 0.05; 0.05 |
| The ledger's CPU, s | 37; 38; 32 | 41; 41; 45 |

## Half of the machine's highest rate

`workloads/faults/aimed-edits-with-a-site-lost.toml` offers 30,000 a second with half of the harmful edits aimed, and cuts the leaders' site off for a minute. It ran on the other 24 cores, with its last phase cut to 12 s.
Of about 2.76 million sends, release 0.5.0 finalized 1.13, 1.11 and 1.13 million, and `f71eadf1` 1.10, 1.02 and 1.07 million. The rest were refused or turned away.
My time limit ended all six runs before their reports and checks, so they do not say in which phase, or why. I had not rehearsed the file at that size.

Both releases lose the same, so wrong predictions are unlikely to be the cause. At a fifteenth of the size, on four busy cores and with a cut of 14 s, nobody was turned away, and the worst p99 was 1.6 s over the floor.

A smaller copy shows the loss: 9,000 transactions and 1,080 edits a second, 300,000 wallets and 30,000 allocations, with the site cut off for good at 6 s. These are single runs of test builds on four shared cores.

| Build | Finalized a second, before the cut | In the 5 s after it | In the next 15 s | Wrong predictions |
| --- | --- | --- | --- | --- |
| With notices | 9,006 | 5,089 | 3,179 | 0 |
| Also with the gate's allowance for an election (`d8f35347`) | 9,005 | 4,550 | 3,550 | 0 |

The rest were shed as `overloaded`, although the two cores that I sampled were a sixth idle and sealing took only 0.4 s. The second run's drain was 5 s, and it failed P4 with 149 transactions open. They were probably queued behind shed nonces, which takes 30 s to time out, but I did not confirm that.

We first took this for a limit of admission at the rpc node that survives. The guesses were bursts of resends, a shedding gate whose smaller windows keep it shedding, and the wait for holds. **All three were wrong.**

These are single runs of `d59e28cf`, with the site cut off for good. The first two had a test build that printed the gate's state twice a second, and other tests ran beside the first.

| Offered a second | Cores | Finalized a second, from 5 s after the cut | Reported as `overloaded` | The rpc node that survived |
| --- | --- | --- | --- | --- |
| 9,000 | 8 | 8,985 | 955, all within 5 s of the cut | No sample that we read had its gate shedding. |
| 30,000 | 24 | 10,311 | About 391,000 | None of 55 samples had its gate shedding. |
| 30,000, release build | 32 | Not reported | About 390,000 | Its counters showed no shed send, and no budget without room. |

So the sheds come from the only other rpc node, which is at the lost site. The generator still reaches it, and it fails `/ready`, but the batching generator never asks that. It gives a shed send up, and does not try it elsewhere.
Below 4,000 a second a gate sheds nothing, so such a node says `in doubt`, and the generator does move on. That would explain why the workload of 5,000 passes. We did not read that node's own counters.

### After the cut-off node was left

A node that fails `/ready`, and whose appends go unanswered, now says that it is cut off. The generator checks `/ready` four times a second, as the manual tells a balancer to. The two were not measured apart.
Answering every send of such a node at once was rejected: the verdict is quick and unsure, and a stock wallet that would have ridden a short cut out gets an error.

These are three runs of the whole file with new seeds, as release builds on 20 cores of a 32-core AMD EPYC. Another cluster filled the other 12. None broke a promise, and each had at most one wrong prediction.

| Phase | Finalized, of 30,000 a second | Turned away | Worst p99 over the floor, s | An edit's p99, s |
| --- | --- | --- | --- | --- |
| 20 s with no fault | 29,974; 29,937; 29,986 | 0; 0; 0 | 0.36; 0.42; 0.46 | 0.37; 0.42; 0.33 |
| 60 s without the leaders' site | 26,543; 29,954; 29,349 | **201,673; 0; 37,764** | **4.05**; 1.94; **2.05** | 1.29; 0.97; 1.44 |
| 20 s after its return | 29,963; 29,926; 29,725 | 50; 0; 4,544 | 1.09; 1.09; 0.93 | 1.44; 1.39; 1.39 |

So the loss fell from about 60% of all sends to between none and 7%, and one run in three met the target. In the slowest payments all of the excess is acceptance: 2.0 s in the two better runs, of which the election is about 1.2 s. Proofs and confirmations cost nothing.

The next limit is the backlog at the one rpc node that is left. It gets its own sends, those that were in doubt at the lost node, and the generator's resends of whatever had waited 1 s. That is more than the gate's 32,768, and the rest waited only 700 ms. This is inferred from the arithmetic, since those runs kept no counters.
A run on many machines at 150,000 a second showed the resends by themselves, with no fault. Acceptance took 200 ms between the sites, the generator copied what took 250, and once one host was slow the log took 240,000 records a second.

| Change | Evidence |
| --- | --- |
| A send is copied after three usual answers, within a budget of one in twenty. It waits 3 s for a node that is ready, and not at all for one that is not. | Unit tests of the delay and the budget |
| While the gate is over half full, a send also waits for as long as the log has stood still, up to 2 s. [This had been rejected](a-backlog-after-an-election.md#options) because of those resends. | The gate's simulation, with an election of 1.5 s at 50,000 a second |
| The gate's window allows for twice the quickest append. On many machines with a site lost, a front whose appends took 140 ms shed half of its sends for the whole cut, on one core of four: while shedding it allowed 100 ms beyond the quickest. | The gate's simulation |
| A listener of the generator leaves a node that fails `/ready`. In that run both were at the lost site, and telling the wallet took 3.3 s. | None yet |

The two tests of the gate were not run without their changes. None has been timed on this workload, nor has a standby verifier at the lost site. The election was left as it is.

## Two releases side by side

`mixed-releases.toml` upgrades half of the hosts from release 0.5.0. It then kills, freezes, cuts off and reboots the leader of every role, empties and rolls back disks, lets builders compete and drops replies, before it upgrades the rest and activates version 6. One run at 400 a second, with test builds on four busy cores, broke no promise and left nothing unexplained. Its activation came just after its load, so the file is now longer.

The rules for overlapping calls are gone. The pause after three wrong predictions has to stay for this release: a chain runs version 5 until it is activated, and replicas must replay such entries.
