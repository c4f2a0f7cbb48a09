# Where the time goes

- **Topic:** Execution and state
- **Summary:** Runs at full size on many machines: each phase, what the machines did, and the limit.

**Question.** One 32-core machine has memory for five followers of 100 million wallets, and CPU for about 80,000 transactions a second. So it cannot run the main job at its full size.

1. With 100 million wallets at one site, three rpc nodes behind fronts and 8 cores for each follower, where does a payment's time go at 150,000 a second, and which machine or thread is full at 300,000?
2. Does the chain hold 150,000 a second at three sites 20 to 90 ms apart, and what does the loss of the leaders' site cost at that rate?
3. Does it serve 50,000 stock wallets a second while a front and an rpc node are killed?

The smallest cluster for the first is `scripts/hosts/one-site.txt`: five replicas of each group, two builders, one verifier for each of three participants, three rpc nodes, four fronts, four machines for the archive's disks and eight generators.

**Our guess, before the first run.** 150,000 holds. The lead builder's executing thread or an rpc node's arrivals thread fills at about 250,000.

## Method

`scripts/hosts/watch.py` reads the kernel's counters on every machine each 5 s, for the machine and for each thread. Followers log each block's phases with `kestrel::blocks=debug`. `scripts/hosts/where_time_goes.py` makes the tables from both, and from the generators' reports. `perf` sampled one machine of each role for 8 s.

The machines are rented AMD EPYC virtual machines. Their traffic goes through software tunnels, which add 2 ms to a round trip, and whose CPU is in the column "Kernel and network". Their clocks agree within tens of milliseconds. Speeds differ by up to a factor of two between machines, and each row is one run.

## The limit

**The wait.** A payment waits for its block's end and for one proof. With 2 s blocks and 15 s proofs, that is 16 s at the median and 16.98 s at p99. It also needs about eight round trips: two to be accepted, two to hold its block's legs, one to confirm, two to commit and one to be told. So the least p99 here is **17.0 s**.

**The rate.** Every follower handles every transaction, so one follower's cores bound the chain. These floors are estimates, from [unit costs with AVX2](../docs/performance.md#the-processor-and-the-build) on a quicker processor.

| Role | What no design avoids, in µs a transaction | Floor | The rate at which that fills its cores |
| --- | --- | --- | --- |
| Builder, 8 cores | About 36 Keccak permutations for the roots, 3.6; reading and changing the state, 1.3; unpacking, 0.7 | 5.6 | 1,400,000 |
| Verifier, 8 cores | The same, and a signature's check, 4.7 | 10.3 | 780,000 |
| Rpc node, 8 cores | A builder's work; the index and history, 0.8; outcomes and judging, 2 | 8.4 | 950,000 |
| Four fronts of 4 cores | Recovering the sender, 17; JSON, 2 | 19 | 840,000 |

## The first table

This is `c9af2822`, which has the state in place and learnt paths, and no waves. The processors had **no AVX-512**. The load was `workloads/300k.toml` at half its rates for 120 s: 150,000 transactions and 18,000 edits a second, from 100 million wallets and 1,000 banks.

**With log replicas of 4 cores, only 78,000 a second got in.** The log's leader was full: 1.9 cores checked signatures, an append waited 0.3 s for one of them, and the fronts shed the rest. No other role used over half of its cores. At one generator, an accepted payment took 16.66 s at the median and 17.75 s at p99, of which 0.9 s passed before it was accepted.
Release 0.5.0 had no such check, and its leader carried 225,000 with 1.2 cores.

With log replicas of 8 cores, 149,000 a second got in, and 2.7% were shed. That run has no figures for single payments. The generators were still asking for the statuses of shed sends 150 s after the load, and we ended it before they had reported.

These are seconds after a block's end, for the median of 60 blocks and then the worst. With eight followers, 90% of them means the last.

| Phase | Machines | First | Half | 90% | Last | Most often last |
| --- | --- | --- | --- | --- | --- | --- |
| executed | 8 | 0.09; 0.34 | 0.12; 0.55 | 1.09; 1.40 | 1.09; 1.40 | alder-1, in 56 of 60 |
| sealed | 8 | 0.19; 0.65 | 1.23; 1.59 | 1.95; 2.51 | 1.95; 2.51 | alder-1, in 47 of 60 |
| proved | 8 | 15.20; 15.66 | 15.23; 15.68 | 15.41; 16.03 | 15.41; 16.03 | birch-1, in 24 of 60 |
| confirmed | 3 | 15.19; 15.67 | 15.20; 15.67 | 15.21; 15.69 | 15.21; 15.69 | birch-1, in 54 of 60 |
| final | 8 | 15.39; 15.87 | 15.40; 15.88 | 15.56; 16.10 | 15.56; 16.10 | alder-1, in 40 of 60 |

So the last payment of a block is final 0.4 s after its limit. The lead takes 0.19 s to seal, and Harrowgate 0.19 s to commit. A block spends 97% of its time waiting for the proof, which hides everybody else's seal.

| Machines | Cores of its processes | Computing | Kernel and network | Disk | Taken by the host | Idle | Threads in line for a core | MB/s sent; written | Most GiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 verifier, mean | 4.69 of 8 | 56% | 5% | 0% | 0% | 39% | 2.75 | 11; 15 | 15.3 |
| 4 archive, mean | 0.45 of 2 | 10% | 22% | 0% | 2% | 66% | 0.49 | 91; 19 | 1.4 |
| The busiest, archive-1 | 1.13 of 4 | 21% | 37% | 0% | 2% | 39% | 1.21 | 240; 13 | 1.4 |
| 2 builder, mean | 3.63 of 8 | 42% | 6% | 0% | 0% | 52% | 1.58 | 2; 14 | 14.0 |
| 4 front, mean | 2.30 of 4 | 53% | 22% | 0% | 2% | 22% | 1.92 | 80; 1 | 0.7 |
| 8 generator, mean | 0.65 of 4 | 15% | 22% | 0% | 2% | 61% | 0.26 | 14; 0 | 2.2 |
| 5 ledger, mean | 1.66 of 4 | 35% | 28% | 1% | 2% | 33% | 0.93 | 15; 66 | 2.0 |
| 5 log, mean | 1.21 of 8 | 12% | 10% | 1% | 3% | 75% | 0.38 | 68; 25 | 1.2 |
| The busiest, log-1 | 3.57 of 8 | 39% | 16% | 1% | 5% | 38% | 1.60 | 120; 25 | 1.2 |
| 3 rpc, mean | 6.24 of 8 | 70% | 16% | 0% | 2% | 11% | 9.22 | 80; 37 | 18.6 |

| Role | µs a transaction; times its floor | Its threads, in cores |
| --- | --- | --- |
| Builder | 24; 4.4 | Hashing 1.90, speculating 0.73, feeds 0.45, executing 0.37 |
| Verifier | 31; 3.1 | Hashing 1.80, threads that had ended 1.73, speculating 0.69, feeds 0.42, executing 0.31 |
| Rpc node | 42; 5.0 | Hashing 1.96, requests and feeds 1.48, threads that had ended 0.92, speculating 0.85, executing 0.35, arrivals 0.30, history 0.37 |
| Front | 62; 3.3 | All in its workers |
| Log's leader | 24 | Checking signatures 3.09 |
| Ledger replica | 11 | Applying 0.55, which kept that thread occupied for 72% of the time |

**Why the last were last.** Verifiers were last at executing and sealing, because they wait for a turn on purpose, and the proof hides that. `birch-1` confirmed last, by 0.01 s, and was also sending a snapshot to the archive. No follower lost over 2% to its host, and none waited for its disk. There is no long tail that a wallet would notice.

**Why sends were shed.** The ledger's replicas deserted their leader six times in 120 s, with no fault. All were equally busy, so each new leader was as slow as the last. Their largest cost in applying was a search through all 1,000 banks for each command.

**What follows.** The machines were busy, and not waiting, so each must be given less to do. Our guess was wrong: no follower's serial thread was near full. In order:

1. The log's leader must not check every signature by itself.
2. Load must not cause elections, and a command's cost must not grow with the banks.
3. The rpc nodes, at 89% of their cores, are the next ceiling. Then come the fronts, and the verifiers.
4. The status of a shed send must be quick, or no run that sheds can be checked.

The two runs took one cluster for 21 minutes, and 58 core-hours.

## The second table

This build had the first waves, the log's joint checks, the ledger's new rule for a slow leader, and filters that spare a status the archive. It was a merge of work in progress, close to `4cf6114f`.
These machines had **AVX-512**, so the gain in CPU since the first table is partly the processor's. The load was the same, and the log's replicas had 8 cores.

**It passed every check.** None of 18 million sends was turned away, no election came, and the worst 10 s had a p99 of 17.66 s, against the limit of 17.0.

| A payment's stage | Median, s | p99 at the worst generator, s |
| --- | --- | --- |
| in the generator | 0.001 | 0.012 |
| until accepted | 0.058 | 0.289 |
| until the block's cut | 0.979 | 1.977 |
| sealing | 0.548 | 1.474 |
| proving | 14.656 | 14.902 |
| confirming and committing | 0.174 | 0.409 |
| telling the wallet | 0.023 | 0.147 |
| **Until final** | 16.475 | 17.517 |

An rpc node times these stages, and it seals later than the lead, so its "sealing" overlaps the proof. The followers' phases, in seconds after a block's end, were:

| Phase | Machines | First | Half | 90% | Last | Most often last |
| --- | --- | --- | --- | --- | --- | --- |
| executed | 8 | 0.07; 0.11 | 0.07; 0.14 | 1.07; 1.24 | 1.07; 1.24 | alder-1, in 58 of 60 |
| sealed | 8 | 0.17; 0.31 | 0.59; 1.14 | 1.60; 1.98 | 1.60; 1.98 | alder-1, in 58 of 60 |
| proved | 8 | 15.17; 15.31 | 15.19; 15.33 | 15.41; 15.64 | 15.41; 15.64 | cedar-1, in 41 of 60 |
| confirmed | 3 | 15.18; 15.32 | 15.19; 15.32 | 15.19; 15.33 | 15.19; 15.33 | birch-1, in 40 of 60 |
| final | 8 | 15.37; 15.61 | 15.39; 15.61 | 15.48; 15.71 | 15.48; 15.71 | alder-1, in 48 of 60 |

| Machines | Cores of its processes | Computing | Kernel and network | Disk | Taken by the host | Idle | Threads in line for a core | MB/s sent; written | Most GiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 verifier, mean | 2.73 of 8 | 31% | 6% | 0% | 5% | 58% | 1.20 | 0; 15 | 13.2 |
| 4 archive, mean | 0.41 of 2 | 7% | 17% | 0% | 2% | 73% | 0.43 | 64; 24 | 1.7 |
| 2 builder, mean | 2.69 of 8 | 30% | 9% | 0% | 11% | 51% | 1.25 | 2; 14 | 14.0 |
| 4 front, mean | 1.38 of 4 | 28% | 27% | 0% | 13% | 31% | 1.48 | 81; 0 | 0.7 |
| 8 generator, mean | 0.51 of 4 | 7% | 18% | 0% | 10% | 62% | 0.24 | 13; 0 | 2.0 |
| 5 ledger, mean | 1.20 of 4 | 24% | 23% | 1% | 5% | 46% | 0.61 | 16; 66 | 2.0 |
| The busiest, ledger-1 | 1.45 of 4 | 29% | 31% | 1% | 5% | 33% | 1.36 | 41; 66 | 2.0 |
| 5 log, mean | 0.73 of 8 | 6% | 11% | 1% | 9% | 73% | 0.06 | 69; 25 | 1.1 |
| The busiest, log-1 | 1.76 of 8 | 18% | 16% | 1% | 4% | 59% | 0.16 | 120; 25 | 1.1 |
| 3 rpc, mean | 4.04 of 8 | 42% | 18% | 0% | 4% | 34% | 3.87 | 94; 38 | 18.0 |

The 0.66 s over the limit were the lead's seal (0.17 s for the median block), the commit (0.18), acceptance (0.06, and 0.29 at p99) and telling the wallet (0.02, and 0.15 at p99). The last followers were again the verifiers that wait for their turn.
With AVX-512 the floors are about 3.4 µs for a builder, 5.4 for a verifier and 6.2 for an rpc node. They took 18, 18 and 27, so they are 3.4 to 5.3 times their floors.

## Pushing that build until it broke

| Run | Result | Cause |
| --- | --- | --- |
| One site, 240,000 a second for 90 s | It took 217,000 to 244,000 records a second for 20 s, and then about 175,000. Blocks stayed on time: the median one was final at half of the followers 15.43 s after its end. But **from the 25th second no generator heard of another outcome,** even after the load. The run was ended unchecked. | The first blocks of 450,000 transactions filled the rpc nodes' budget for replies to fronts, and the subscriptions never caught up. The generators then polled, and the rpc nodes went to 7 of their 8 cores. |
| Three sites, 150,000 a second for 120 s, with no fault | It held for 70 s. Then the worst p99 rose to +3.0 s, and 2.6% of all sends were shed. No prediction was wrong and no promise broken. Release 0.4.0 committed 106,000 at this load. | A storm of second copies. Acceptance takes 0.2 s at these distances, and the generator sends again after 0.25 s. Once a host took 1.3 to 2 cores from one front, nearly every send went twice. The log then carried 240,000 records a second, which kept sends slow. |
| Three sites, with the leaders' site cut off for 45 s | Three of four generators missed their start, so the load was only 37,500 a second. The head never paused, but 6.5% were shed, and the worst p99 was +3.9 s. | The same storm, with 90 ms between the survivors. One front also shed throughout, at a quarter of its cores. Its gate judged appends by the quickest that it had seen, when a quorum was 20 ms away. |
| 50,000 stock wallets a second | Void. It finalized about 41,500 a second. | The workload sent every payment twice, by a mistaken key. |

None of these showed on one machine. The first needs blocks that one machine cannot make, and the others need real distance together with a neighbour that takes a machine's cores.

These five runs took one cluster of 105 machines for 18 minutes, with each deployment on machines of its own, and 150 core-hours.

## The third table

This is the code of `a7e2672f`. The generator's copies are bounded, the gate waits out an election, subscribers to a large block take turns, and the ledger checkpoints once a second. The machines had AVX-512, and were noisier: their hosts took 4 to 22% of each role's cores on average, and at times half of one machine's. Replicas had 6 cores.

The load was 150,000 a second **for five minutes at three sites,** 20, 70 and 90 ms apart, with the generators at no distance from any. With the round trips between the two nearest sites, the limit is about 17.15 s.

All four generators reconciled both ledgers, and found no promise broken. No prediction was wrong, and an edit's answer had a p99 of 0.55 s. But the worst 10 s had a p99 of 18.06 s, and 0.6% of the sends were shed, so the run **misses its target** of +1 s with nobody turned away.
All the shedding came in the first 15 s, when the load rose from nothing in one step. The storm of copies did not return.

| A payment's stage | Median, s | p99 at the worst generator, s |
| --- | --- | --- |
| in the generator | 0.001 | 0.044 |
| until accepted | 0.202 | 0.693 |
| until the block's cut | 0.830 | 1.840 |
| sealing | 0.492 | 1.254 |
| proving | 14.757 | 15.047 |
| confirming and committing | 0.195 | 0.419 |
| telling the wallet | 0.054 | 0.377 |
| **Until final** | 16.589 | 17.738 |

| Phase | Machines | First | Half | 90% | Last | Most often last |
| --- | --- | --- | --- | --- | --- | --- |
| executed | 11 | 0.13; 0.30 | 0.52; 0.97 | 1.07; 3.67 | 1.19; 10.87 | birch-1, in 124 of 150 |
| sealed | 11 | 0.21; 0.63 | 1.03; 1.64 | 1.62; 4.40 | 1.77; 11.43 | birch-1, in 96 of 150 |
| proved | 11 | 15.20; 15.69 | 15.30; 15.83 | 15.53; 16.10 | 15.53; 16.14 | cedar-2, in 77 of 150 |
| confirmed | 6 | 15.22; 15.71 | 15.23; 15.74 | 15.27; 15.76 | 15.27; 15.76 | birch-2, in 125 of 150 |
| final | 11 | 15.39; 15.93 | 15.50; 16.09 | 15.56; 16.15 | 15.66; 16.60 | birch-1, in 76 of 150 |

| Machines | Cores of its processes | Computing | Kernel and network | Disk | Taken by the host | Idle | Threads in line for a core | MB/s sent; written | Most GiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6 verifier, mean | 3.03 of 8 | 34% | 6% | 0% | 6% | 53% | 1.62 | 2; 46 | 17.8 |
| 4 archive, mean | 0.41 of 2 | 9% | 22% | 0% | 8% | 59% | 0.69 | 93; 20 | 2.4 |
| 2 builder, mean | 2.60 of 8 | 29% | 6% | 0% | 4% | 61% | 1.01 | 2; 37 | 14.3 |
| 6 front, mean | 0.97 of 4 | 19% | 15% | 0% | 18% | 47% | 0.55 | 42; 1 | 0.4 |
| 4 generator, mean | 0.96 of 4 | 16% | 23% | 0% | 22% | 38% | 0.83 | 26; 1 | 5.5 |
| 5 ledger, mean | 1.39 of 6 | 19% | 15% | 1% | 9% | 55% | 0.23 | 16; 49 | 2.7 |
| The busiest, ledger-4 | 1.73 of 6 | 24% | 16% | 1% | 8% | 50% | 0.30 | 13; 49 | 1.5 |
| 5 log, mean | 0.82 of 6 | 10% | 13% | 1% | 10% | 65% | 0.20 | 76; 25 | 1.1 |
| The busiest, log-1 | 1.74 of 6 | 24% | 18% | 1% | 13% | 42% | 0.66 | 110; 25 | 1.1 |
| 3 rpc, mean | 3.71 of 8 | 40% | 14% | 0% | 8% | 37% | 3.60 | 45; 75 | 20.3 |

One follower was once 11 s late in executing a block. The proof hid that too.

## What stood in the way then

| Run of that build | Result | What the measurements show |
| --- | --- | --- |
| Three sites at 150,000 a second, with the leaders' site cut off for 40 s | **Missed.** 5.5% of the run's sends were shed, all within 10 s of the cut. The longest gap between commits was 3.4 to 4.0 s. The two sites that were left then took the full rate. The worst p99 was +49 s. No promise was broken, and both ledgers reconciled. | The log took almost nothing for 5 s. The long waits were in telling the wallet: the generators fell behind the stream of outcomes, one of them before the cut, and caught up only after the load. Their hosts took 32% of their cores. |
| One site at 200,000 a second for five minutes | **Missed.** About a fifth were shed, and the generators fell minutes behind the outcomes. The run was ended unchecked. The ledger replaced its leader twice. | The median block was final at half of the followers 15.41 s after its end. The rpc nodes were full: 54% computing, 16% in the kernel, 18% taken by their hosts and 11% idle. No other role was over half busy with its own work. |
| 50,000 stock wallets a second for five minutes, with a front killed at 140 s and an rpc node at 220 s | **Missed, and its closing checks failed.** 35,600 a second were committed. | At a generator on a quiet host, nothing was shed until the front died. The seven that were left then shed new payments, at 4.2 of their 8 cores. Hosts took up to 4.5 of 6 cores from other generators, which left 1.6 million sends open. |

In the last run, generators that had finished reported that the gateway and the backing account did not reconcile. Other generators were then still sending, so the ledgers were not at rest, which would explain it. We did not confirm that.
A front held 866 connections. The eight fronts took 25 cores and the six rpc nodes 16.

So the chain itself is no longer the limit. Builders, verifiers, the log and the ledger kept every block on time at every rate that got in. Four things are, in this order:

1. **A subscriber that falls behind the outcomes does not catch up under load.** It then polls for statuses, which fills the rpc nodes, which delays the outcomes further. This spoilt the runs at 200,000 and 240,000 a second, and that with a lost site. Each subscriber is sent the whole chain's outcomes as hex in JSON, about 22 MB a block at 150,000 a second. A stream of only a sender's or a bank's outcomes would remove both the size and the loop.
2. **An rpc node has no slack** on 8 cores at 200,000 a second. Following takes over half of its CPU, and it is about five times its floor.
3. **A lost site stops the log for about 5 s,** against an election of 1 to 1.5 s. We have not found where the rest goes.
4. **A stock payment costs a front about 600 µs here,** with the kernel's share, against a floor of about 170 for the front and the rpc node together.

## The questions for the last runs

With outcomes filtered by sender, and generators that have twice the cores that they use:

1. Do three sites hold 150,000 a second within 1 s of the floor, and what does a lost site now cost?
2. Does one site hold 200,000 a second, and if so, 300,000?
3. With twelve fronts, do 50,000 stock wallets a second hold, and do both ledgers reconcile once every generator has finished?

## The fourth table

This is the code of `dbd2bf71`, in which each generator subscribes to its own senders' outcomes. Each load began with a ramp of 20 s, where the earlier ones began with a step. The machines had AVX-512, and their hosts took 3 to 25% of each role's cores on average, and over half of some replicas'.
In all four runs, telling the wallet took at most 0.6 s at p99, where it had taken up to minutes. So that limit is gone. **No run met its target.**

### Three sites, 150,000 a second for five minutes

Every generator reconciled both ledgers. Of 46.5 million sends, 3,318 were turned away. The worst 10 s had a p99 of 18.42 s, against a limit of 17.15, and came when the ledger changed its leader, 6 s before the end. An edit's answer had a p99 of 1.2 s.

| A payment's stage | Median, s | p99 at the worst generator, s |
| --- | --- | --- |
| in the generator | 0.001 | 0.010 |
| until accepted | 0.214 | 0.655 |
| until the block's cut | 0.817 | 1.841 |
| sealing | 0.652 | 1.447 |
| proving | 14.594 | 14.864 |
| confirming and committing | 0.163 | 0.654 |
| telling the wallet | 0.030 | 0.135 |
| **Until final** | 16.532 | 17.731 |

| Phase | Machines | First | Half | 90% | Last | Most often last |
| --- | --- | --- | --- | --- | --- | --- |
| executed | 11 | 0.14; 1.16 | 0.69; 1.65 | 1.27; 2.50 | 7.52; 12.52 | cedar-1, in 145 of 160 |
| sealed | 11 | 0.17; 1.19 | 1.20; 2.23 | 2.09; 3.80 | 8.47; 13.64 | cedar-1, in 143 of 160 |
| proved | 11 | 15.18; 16.20 | 15.25; 16.42 | 15.50; 16.48 | 15.50; 16.49 | alder-2, in 84 of 160 |
| confirmed | 6 | 15.19; 16.21 | 15.20; 16.22 | 15.24; 16.27 | 15.24; 16.27 | cedar-1, in 159 of 160 |
| final | 11 | 15.40; 16.42 | 15.45; 16.43 | 15.85; 16.91 | 17.16; 20.85 | cedar-1, in 121 of 160 |

| Machines | Cores of its processes | Computing | Kernel and network | Disk | Taken by the host | Idle | Threads in line for a core | MB/s sent; written | Most GiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6 verifier, mean | 3.44 of 8 | 38% | 7% | 0% | 13% | 42% | 2.45 | 6; 42 | 18.1 |
| 4 archive, mean | 0.41 of 2 | 10% | 25% | 0% | 6% | 59% | 0.64 | 117; 21 | 2.2 |
| 2 builder, mean | 2.66 of 8 | 30% | 6% | 0% | 3% | 61% | 0.98 | 2; 44 | 14.6 |
| 6 front, mean | 1.01 of 6 | 13% | 11% | 0% | 18% | 57% | 0.32 | 31; 1 | 0.4 |
| 4 generator, mean | 0.89 of 8 | 7% | 13% | 0% | 12% | 67% | 0.07 | 26; 1 | 5.4 |
| 5 ledger, mean | 1.41 of 6 | 18% | 16% | 1% | 17% | 48% | 0.38 | 16; 48 | 2.1 |
| 5 log, mean | 0.88 of 6 | 12% | 13% | 1% | 11% | 63% | 0.30 | 77; 24 | 1.2 |
| 3 rpc, mean | 3.45 of 8 | 37% | 13% | 0% | 7% | 41% | 3.04 | 30; 70 | 17.1 |

The last follower was nearly always `cedar-1`, at about 7.5 s. The proof hid that.

### One site, 200,000 a second for five minutes

Every generator reconciled both ledgers, which no run above 150,000 had done. It held for 210 s. Then 5.2% of the run's sends were turned away within 50 s, and it held again. The worst p99 was 22.03 s. We did not go on to 300,000.

| Phase | Machines | First | Half | 90% | Last | Most often last |
| --- | --- | --- | --- | --- | --- | --- |
| executed | 8 | 0.17; 0.53 | 0.32; 1.43 | 11.20; 18.20 | 11.20; 18.20 | cedar-1, in 131 of 160 |
| sealed | 8 | 0.31; 1.10 | 1.24; 2.59 | 12.29; 19.71 | 12.29; 19.71 | cedar-1, in 131 of 160 |
| proved | 8 | 15.32; 16.10 | 15.36; 16.14 | 15.68; 17.90 | 15.68; 17.90 | birch-1, in 81 of 160 |
| confirmed | 3 | 15.29; 16.08 | 15.34; 16.13 | 15.44; 19.72 | 15.44; 19.72 | cedar-1, in 154 of 160 |
| final | 8 | 15.63; 19.91 | 15.69; 20.01 | 17.39; 20.77 | 17.39; 20.77 | cedar-1, in 113 of 160 |

| Machines | Cores of its processes | Computing | Kernel and network | Disk | Taken by the host | Idle | Threads in line for a core | MB/s sent; written | Most GiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 verifier, mean | 3.86 of 8 | 43% | 7% | 0% | 20% | 29% | 3.38 | 4; 49 | 14.7 |
| 4 archive, mean | 0.46 of 2 | 11% | 28% | 0% | 13% | 46% | 0.76 | 146; 24 | 2.2 |
| 2 builder, mean | 3.33 of 8 | 35% | 8% | 0% | 19% | 37% | 2.84 | 2; 47 | 16.3 |
| 4 front, mean | 2.03 of 8 | 21% | 14% | 0% | 14% | 50% | 0.38 | 61; 0 | 0.5 |
| 8 generator, mean | 0.74 of 6 | 10% | 15% | 0% | 20% | 55% | 0.19 | 17; 0 | 3.4 |
| 5 ledger, mean | 1.77 of 6 | 23% | 18% | 1% | 18% | 39% | 0.44 | 21; 57 | 2.2 |
| 5 log, mean | 0.88 of 6 | 11% | 13% | 1% | 11% | 63% | 0.21 | 77; 30 | 1.1 |
| 3 rpc, mean | 4.91 of 8 | 53% | 17% | 0% | 10% | 18% | 8.68 | 42; 80 | 18.4 |

The host of `cedar-1`, its participant's only verifier, took 3 of its 8 cores. It sealed the median block 12 s after its end, and the worst 19.7 s after, which no proof hides. The shedding came while it lost those cores, and while the rpc nodes lagged by up to 1.6 s. We did not establish which of the two closed the gate.

### 50,000 stock wallets a second for five minutes

A front was killed at 146 s and an rpc node at 226 s. The rate held through both, where the last run had committed 35,600. Of 15.5 million payments, 81 were turned away and none was left open. The worst p99 was 21.57 s, and it was acceptance that took the time.

| A payment's stage | Median, s | p99 at the worst generator, s |
| --- | --- | --- |
| in the generator | 0.001 | 0.009 |
| until accepted | 0.544 | 3.527 |
| until the block's cut | 1.164 | 1.994 |
| sealing | 0.195 | 0.802 |
| proving | 14.866 | 14.967 |
| confirming and committing | 0.049 | 0.097 |
| telling the wallet | 0.018 | 0.142 |
| **Until final** | 17.017 | 19.892 |

| Machines | Cores of its processes | Computing | Kernel and network | Disk | Taken by the host | Idle | Threads in line for a core | MB/s sent; written | Most GiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 verifier, mean | 0.85 of 4 | 19% | 5% | 0% | 10% | 67% | 0.49 | 1; 8 | 1.5 |
| 1 archive, mean | 0.89 of 4 | 13% | 22% | 0% | 12% | 52% | 0.72 | 123; 30 | 1.3 |
| 2 builder, mean | 0.84 of 4 | 19% | 6% | 0% | 3% | 73% | 0.24 | 1; 8 | 1.7 |
| 12 front, mean | 2.46 of 8 | 26% | 21% | 0% | 12% | 38% | 1.22 | 25; 0 | 0.8 |
| 14 generator, mean | 2.46 of 8 | 23% | 22% | 0% | 9% | 44% | 0.87 | 13; 0 | 1.3 |
| 3 ledger, mean | 0.68 of 4 | 13% | 18% | 1% | 7% | 60% | 0.25 | 7; 10 | 0.9 |
| 3 log, mean | 0.66 of 4 | 13% | 17% | 1% | 10% | 59% | 0.36 | 40; 9 | 0.7 |
| 6 rpc, mean | 3.08 of 8 | 37% | 14% | 0% | 13% | 34% | 2.83 | 24; 16 | 2.9 |

Twelve fronts took 30 cores and six rpc nodes 18. **Five of the 14 generators reconciled both ledgers,** the gateway and the backing account included, which the last run had left in doubt. The other nine reported that they could not read the books at rest, and so made no check of balances. They found no other fault.
They began that reading 30 s before the five did. We did not find what moved or lagged.

### Three sites at 150,000 a second, with the leaders' site cut off for 40 s

This was **worse than the last run:** 28% of the sends were turned away, over 70 s, and the worst p99 was 35.7 s. The longest gap between commits was 14.8 s.

- The log elected the replica at the far site after 3 s, so each append needed the 90 ms link.
- The ledger took 12 s to elect. With a site lost it needs all three survivors, and the host of the one that won took 3.5 of its 6 cores.
- The log changed its leader again after the site had come back.

One generator passed its closing checks. The other three never caught up with the busiest banks' statements. Two of them therefore reported 90 edits as having outlasted `closesBy`, since the checker takes an end that it has not seen for none.
We looked up the six that the reports named. Each had ended 35 s before it was due. We did not look up the other 84.

## What stands in the way

1. **One slow machine.** In both runs that turned many away, a host had taken a third to a half of the cores of a machine that nothing else could replace: a participant's only verifier, or one of a bare quorum. We have no run on machines that keep their cores, so we cannot say how much of a miss is the design's.
2. **A follower's CPU.** At 200,000 a second an rpc node has 18% of its 8 cores idle, and takes 25 µs a transaction, which is four times its floor. So 300,000 needs about 12 cores, or a cheaper follower. The profile is flat.
3. **A lost site.** The new leader is whoever stands first, and not whoever is nearest or quickest. Its first commits over 90 ms take a second each, and we do not know why.
4. **The gate** excuses no pause at the start of a load.

## What we got wrong

- We twice ended a run before its generators had reported, and once gave them too little time to set up. Three sites need 130 s.
- We rehearsed the stock workload only for whether it passed, and so missed that it sent everything twice.
- We sized the generators for quiet hosts. A generator that loses half of its cores spoils the run, so each needs twice the cores that it uses.
- We gave the one-site generators 160 s to set up, and half of them needed more. We then started them again on the used chain, where they must read all 100 million balances, and lost six more minutes. Each run needs a new chain.

The third cluster had 105 machines at first, was held for 29 minutes, and took 205 core-hours. All three took 414. The fourth had 113 at first, was held for 31 minutes, and took 309.

[A lost site at a high rate](a-lost-site-at-a-high-rate.md) has the tables that came after these.
