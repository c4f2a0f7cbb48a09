# A lost site at a high rate

- **Topic:** Measurements
- **Summary:** On 28 machines, losing the leaders' site at 100,000 a second went from +19 s to under +1.8 s with nothing shed. At 150,000 it went from +94 s to between +2.7 and +10.5 s, which misses the target.

**The questions,** written before any machine was started. One machine cannot answer them: it has too few cores for these rates, and its injector delays messages above TCP, so a cold connection costs nothing there.

1. When the leaders' site is cut off for a minute at 100,000 a second, what does `709bc6a5` cost, and which of its five known causes are left in today's code?
2. What does each change gain, with patient wallets that resend and with impatient ones?
3. What is the first limit at 150,000 a second, with 100 million wallets and 1,000 banks?

The smallest cluster for them is `scripts/hosts/lost-site.txt`.

**The answer.** Before the changes, the machines mostly waited: wallets stood at a gate that kept itself shedding, beside idle cores. Now a lost site costs little more than the log's pause.
At 150,000 a second, what is left comes from single slow machines, and from the returning site's catching up.

## Method

The load was `workloads/lost-site.toml`, from four generators. At 150,000 a second it had 100 million wallets, 1,000 banks, 800,000 allocations and 18,000 edits a second. The sites were 20, 70 and 90 ms apart, and east was cut off from about the 40th second for a minute.
The generators and the archive were at no distance, and still reached east. Every run had a new chain. `scripts/hosts/where_time_goes.py` made the tables, and `watch.py` sampled each machine every second.

The machines were rented Zen 4 virtual machines with 188 cores in all. Their traffic went through software tunnels, with packets of 60 KB and BBR, which flatters a cold connection. [Warm connections](warm-connections.md) has figures for ordinary packets.
Hosts took up to 3.9 cores from a machine, and which one changed from run to run. Each row is one run, and builds were not alternated. Single runs of one build differ by half a second, with the cut's place in a block.

## The limit

The floor is 17 s. With east lost, every write crosses the 90 ms link, and a payment needs five such trips, or 0.45 s. A failover needs 250 ms of silence and three trips, or 0.52 s.
The log's leader also orders the proofs, so a block that is sealed during its absence waits for it, although nothing is shed. So the least that a lost site can add is about **0.9 s**.

## Every run

The wait is the p99 of the worst 10 s, over the floor. A send counts as shed if any node said `overloaded` to it. Patient wallets resend those, and impatient ones give up. `e4cf983e` was driven by its own generator, which lay between [the two kinds](two-kinds-of-client.md).

| Rate | Wallets | Build | Wait | Shed | Closing checks |
| --- | --- | --- | --- | --- | --- |
| 100,000 | Patient | `709bc6a5` | +19.1 s | 8.2% | Passed |
| | | `e4cf983e` | +8.7 s | 3.5% | Passed |
| | | With warm connections and the first changes to the gate | +1.24 s at the cut, and +1.71 s at the return | 0.6%, at the return | Passed |
| | | **`e7defb61`**, in three runs | **+1.53, +1.09 and +1.64 s** | **None** | Passed |
| 100,000 | Impatient | `709bc6a5`, with its own generator | Not reported | 53% were turned away or refused | Stopped unfinished |
| | | `e4cf983e`, with that generator | Not reported | 36% | Stopped unfinished |
| | | With warm connections and the first changes to the gate | +1.95 s | None | Passed |
| | | **`e7defb61`** | **+1.19 s** | **None** | Passed |
| 150,000 | Patient | `709bc6a5` | +94.0 s | 40% | One of four generators could not read the books |
| | | `e4cf983e` | +90.1 s | 61% at the two generators that had reported | Void: 346 unexplained refusals |
| | | With warm connections and the first changes to the gate | +33.1 s | 16% | Passed |
| | | Also the quicker election, and unready until caught up | +4.63 s | 2.6% | Passed |
| | | Also the fixes for a slow connection and for old news | +2.71 s | 0.05% | Passed |
| | | **`e7defb61`**, which adds the fix of the padding | **+3.21 s at the cut, and +8.08 s after the return** | 0.5%, after the return | Passed |

So the target of 1.8 s with nothing shed is met at 100,000 a second, and that of 2 s at 150,000 is **missed**. The warm connections and the gate were first run together here. Their own gains are from smaller rigs, in [their](warm-connections.md) [entries](the-gate-when-a-site-is-lost.md), as is [the election's](an-election-after-a-lost-site.md).

The runs found five faults that one machine had not shown:

| What happened | Cause |
| --- | --- |
| At 150,000, nodes shed for good beside three or four idle cores each. | [The line for resends](bugs/a-gate-kept-itself-shedding-after-a-lost-site.md), which was itself a fix for a smaller outage |
| The site's return shed 81,000 sends. | Its rpc nodes [were ready](bugs/an-rpc-node-was-ready-while-far-behind.md) while 14 s behind. |
| The log had no leader for 9 s. | [One follower had fallen behind](one-slow-connection.md) before the cut, unnoticed, since no quorum needed it. |
| Nodes that were cut off turned ready again, and shed 490,000 sends. | A starved replica at their site [fed them its backlog](bugs/old-news-ended-a-nodes-isolation.md). |
| Edits waited 21 s, and the replicas said `busy`. | The far replica led the ledger, and its host took two cores, so applying took 85% of the time, against 52% when calm. This is open. |

## Where the time goes at 150,000 a second

These compare the run of `709bc6a5` with that of `e7defb61`. A payment's whole wait, at the median and at p99, was:

| Sent | The least | Before | After |
| --- | --- | --- | --- |
| While calm | 16.1; 17.1 | 16.5; 17.5 | 16.3; 17.4 |
| In the 10 s from the cut | 16.5; 17.9 | 20.1; 111.0 | 17.6; 20.2 |
| 20 to 60 s after the cut | 16.5; 17.4 | 23.6; 91.1 | 16.7; 17.8 |
| 10 to 30 s after the return | 16.1; 17.1 | 18.6; 48.4 | 17.0; 25.0 |

| A payment's stage, over the whole run: median; p99 | Before | After |
| --- | --- | --- |
| Until accepted | 1.02; **77.99** | 0.14; 0.93 |
| Until the block's cut | 0.88; 5.62 | 0.92; 3.22 |
| Sealing | 0.94; 9.59 | 0.61; 5.17 |
| Proving | 14.53; 15.14 | 14.74; **20.10** |
| Confirming and committing | 0.15; 0.29 | 0.16; 0.28 |
| Telling the wallet | 0.02; 0.18 | 0.10; 0.22 |

An rpc node times these stages, so a lead builder that seals late shows under proving. The next table has the seconds after a block's end while east was lost, for the median of 30 blocks and then the worst.
With seven followers, 90% of them means the last. `709bc6a5` does not log its phases, so "before" is `e4cf983e` there.

| Phase | Before: first | Half | Last | After: first | Half | Last |
| --- | --- | --- | --- | --- | --- | --- |
| Executed | 0.68; 3.03 | 0.74; 3.05 | 1.81; 3.81 | 0.11; 1.06 | 0.24; 1.38 | 1.26; 2.30 |
| Sealed | 0.80; 3.07 | 1.09; 3.19 | 2.29; 4.06 | 0.31; 1.72 | 0.75; 2.48 | 1.69; 3.04 |
| Proved | 15.88; 18.11 | 16.01; 18.23 | 16.40; 18.67 | 15.32; 17.56 | 15.37; 17.60 | 15.84; 18.13 |
| Final | 16.32; 18.46 | 16.39; 18.52 | 16.68; 18.67 | 15.50; 17.76 | 15.59; 17.82 | 15.93; 18.13 |

The last to execute were verifiers, which wait for a turn on purpose, and the last to hear of a commit was at the far site. Before, the far replica led the ledger, which is most of the difference at the median.

| Survivors, while east was lost | Build | Cores of its processes | Computing | Kernel and network | Disk | Taken by the host | Idle | MB/s sent; written |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4 rpc nodes | Before | 4.42 of 8 | 50% | 12% | 0% | 6% | 31% | 66; 37 |
| | After | 4.00 of 8 | 46% | 11% | 0% | 2% | 41% | 36; 41 |
| The builder | Before | 2.66 of 8 | 31% | 5% | 0% | 2% | 62% | 3; 15 |
| | After | 2.53 of 8 | 30% | 5% | 0% | 1% | 65% | 4; 15 |
| 2 verifiers | Before | 2.92 of 8 | 35% | 4% | 0% | 1% | 60% | 16; 14 |
| | After | 2.73 of 8 | 33% | 3% | 0% | 1% | 63% | 6; 13 |
| 3 log replicas | Before | 0.90 of 6 | 12% | 13% | 1% | 9% | 65% | 76; 20 |
| | After | 0.96 of 6 | 13% | 14% | 1% | 13% | 59% | 83; 25 |
| 3 ledger replicas | Before | 1.78 of 6 | 25% | 16% | 1% | 3% | 54% | 17; 65 |
| | After | 1.38 of 6 | 20% | 15% | 1% | 5% | 57% | 22; 47 |

Before, those cores carried about 125,000 a second, and they now carry all 150,000. An append waits 0.12 s beside the leader and 0.21 s from afar, of which a commit is 0.10 s.
At 100,000 a second the p99 was 17.3 s while calm, 18.1 and 18.5 s in the 10 s from the cut, and 17.6 s later, in the first two runs.

## What stands in the way at 150,000

1. **A returning site catches up through the replica that feeds the lead builder.** In the last run, the one follower of the log at west had eight subscribers, and both of east's replicas chose it for their copies of 1.4 GB. It sent 360 MB a second while its host took half of its cores.
   The lead's feed fell from 25 MB a second to between 6 and 18. It left that source twice and evidently came back, and sealed one block 5.3 s after its end. The copies took 38 and 40 s.
   The lead [now reads from the leader](#after-the-followers-fix) when its source is slow. Next we would serve feeds at the log's end before any catching up.
2. **One proof began 2 s late** in that run, for the first block after the cut. Eight of the 20 provers were gone. We did not establish whether none was free, or the new leader first tried a lost one.
3. **The backlog's drain needs spare cores.** After a pause of 1 s the survivors take up to twice the rate for a second. In the run at +2.71 s, one rpc node had lost up to 2 cores to its host. It had about half a core idle for 7 s, and shed the 8,856 sends.
4. **The ledger still elected its far replica** in that run, which adds about 0.2 s to every block.
5. **Edits take 1.3 to 1.6 s at p99 for 10 to 30 s after the return,** in every build. We did not look for the cause.

We did not try a higher rate with a site lost, or repeat 200,000 a second at one site.

## After the follower's fix

**The question,** written before the machines were started: does a builder that [no longer goes back to a slow replica](bugs/a-follower-raced-back-to-a-slow-replica.md) keep its blocks on time while the lost site returns, at 150,000 a second?
The same machines then play [the sweep of outages](a-sweep-of-outages.md) again, to show whether the 14 cells that had become worse now hold. One machine would need four hours for that.

These are three runs of one build, which was `7ddb0b10` with the changes that became `c5b0a0c9` and `25c51e6f`, with patient wallets. Every closing check passed. The hosts took far more CPU than before, so **the runs cannot show the fix's own gain**, and the old build was not run beside them.

| Run | In the first 10 s | At the cut | While east was lost | After the return | Shed | Cores that hosts took, in all |
| --- | --- | --- | --- | --- | --- | --- |
| `e7defb61`, as above | +0.37 s | +3.21 s | +0.94 s | +8.08 s | 0.5% | About 5 |
| First | +0.40 s | +1.65 s | +2.76 s | +2.32 s | 1.0% | About 11 |
| Second | +4.48 s | +10.52 s | +6.21 s | +7.51 s | 8.8% | About 21 |
| Third | +0.51 s | +2.74 s | +1.66 s | +2.77 s | 1.1% | About 14 |

The last column sums the averages of the machines that lost over 0.4 cores. So the target is still **missed**.

- In the second run, rpc nodes and a builder lost up to five of their eight cores, and sends were shed before any cut.
- In the first, north's log replica lost four of its six cores 20 s into the cut. Both of north's rpc nodes left it for west, and then got about a third of the log's rate for 5 s before they caught up. Feeds between sites are not kept warm, which is the likely cause.
- Edits still took 1.4 to 1.9 s at p99 after the return in the two better runs, and up to 24 s in the second.

The three runs and the sweep took 40 minutes and 124 core-hours.

## What we got wrong

- We expected the surviving rpc nodes' CPU to be the limit at 150,000. They had three or four cores idle while they shed.
- We looked only at the loss. Half of what was left came with the return.
- Twice we gave the generators too little time to set up. With 4 million wallets they need 75 s from the nodes' start. With 100 million they need 200 s, and each follower 125 s more to make its file of wallets.
- The rehearsal hung, because the store had made its bucket at a node's first upload, before the script asked for it.

The runs took two clusters for 137 minutes in all, and 429 core-hours, of which about 75 went on [the sweep of outages](a-sweep-of-outages.md).
