# A nation on many machines

- **Topic:** Measurements
- **Summary:** A hundred million wallets at three sites, and why wrong predictions limit the rate at a distance.

**Problem.** One 32-core machine [holds about 72,000 transactions a second](the-highest-rate-of-one-machine.md), because seven processes there each execute every block. It also has memory for only five followers of 100 million wallets.
That leaves two questions which only more machines can answer.

1. **With 8 cores for each node, at one site and with 4 million wallets, does the chain hold 250,000 a second within 1 s of the floor?** If not, which rate does it hold, and which thread or machine is full?
   [Release 0.2.0](the-rate-on-thirty-machines.md) carried 150,000 at +1.17 s.
2. **With 100 million wallets and 1,000 banks, at three sites 20 to 90 ms apart,** does it hold 30,000 a second for 30 minutes at +0.5 s, and 150,000 for five at +1 s? Does losing a site at 100,000 cost under 2 s?
   Do 32 GiB of memory and 32 GiB of disk last for each follower?

## The smallest clusters that answer them

Both need five replicas of each group, since that is what a deployment has, and six generators, since each takes 12 µs a transaction on six threads and reads every outcome twice.

| Question | Followers | Why | Machines | Planned time |
| --- | --- | --- | --- | --- |
| 1 | 2 builders, 3 verifiers, 12 rpc nodes | An rpc node needs most of its machine just to follow, so each can take only a small share of the sends. | 36 | 20 minutes: rising steps, and then five minutes at the highest that held |
| 2 | 3 builders, 6 verifiers, 9 to 12 rpc nodes | Every participant and role must outlast a site. The first run says how many rpc nodes. | 39 to 42 | 55 minutes |

**Our guess, before the runs.** The lead builder's thread takes 4.8 µs a transaction on a saturated machine, which allows 208,000 a second. An rpc node follows for about 27 µs, which fills seven cores at 260,000.
So we expect to hold about 175,000 in the first run, and to be at the rpc nodes' limit at 150,000 in the second.

## The machines

All were rented AMD EPYC VMs, Zen 5 unless a section says otherwise, with AVX-512, 4 GiB for each core and 32 GiB of disk. They were joined by software tunnels, which took 0.2 to 1.4 cores of each and gave a round trip of 2 ms at least.
They were not dedicated: at any time several lost one to two and a half cores to their hosts. The archive was SeaweedFS with a window of 60 s. Each row is one run. A wait is the worst generator's worst 10 s at p99, less the floor of 17 s.
CPU was read for each thread from `/proc` every 10 s.

## One site, in steps

This was 1b4bc593, in steps of 50 s, with 12 edits for every 100 transactions. CPU is in cores.

| Offered | Wait | Of which, telling the wallet | Turned away | The lead's executing thread | Its wrong predictions a second | Records that it ran again, a second |
| --- | --- | --- | --- | --- | --- | --- |
| 100,000 | +0.46 s | 0.39 s | 0 | | 0.6 | 1,000 |
| 150,000 | +0.96 s | 0.54 s | 0 | 0.50 | 1.8 | 8,200 |
| 175,000 | +0.95 s | 0.76 s | 0 | 0.59 | 2.9 | 16,000 |
| 200,000 | +1.08 s | 0.41 s | 0.1% | 0.68 | 3.9 | 30,000 |
| 225,000 | +1.31 s | 0.58 s | 1.6% | 0.76 | 5.4 | 49,000 |
| 250,000 | +2.58 s | 0.54 s | 18% | 0.78 to 0.88 | | 64,000 to 118,000 |

| At 225,000 | Lead builder | Other builder | Verifier | rpc | Ledger's leader | Log's leader | A generator |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Cores | 3.7 | 3.0 | 3.6 | 4.8 | 1.5 | 1.2 | 0.55 |
| Of which executing; speculating; sealing | 0.76; 1.07; 1.13 | 0.56; 0.93; 0.86 | 0.51; 0.92; 0.87 | 0.53; 0.97; 0.85 | | | |
| Resident GiB | 6.2 | 6.1 | 5.7 | 10.3 | 1.7 | 0.7 | |

The guess of 175,000 was right for the wrong reasons. No machine was full, and three other things set the limit.

1. **Telling the wallet** was over half of the wait. [Outcomes now go before the commit](outcomes-before-the-commit.md).
2. **Two slow rpc nodes turned nearly all those sends away.** Their hosts took one or two of their cores, and they fell 3 to 17 s behind. Such a node should take sends while another keeps up. But keeping up meant a queue of under 200 ms,
   and the healthy nodes' lag reached that. So a node whose queue is over 1.8 s now also asks whether a peer's is under 600 ms. The two levels still differ threefold, so nodes under the same load cannot excuse each other.
   We inferred this cause from the lags, and did not record the peers' answers.
3. **The lead's rewinds grow faster than the square of the rate.** A prediction is wrong if a bank's edit reaches an allocation while a leg on it is on its way, so their number is the product of the edits, the legs and the round trip.
   Each throws away all that has run since. A lead that is behind makes fewer and longer calls (26 a second, against 70), which feeds back.
   A cap on how far it runs ahead was argued and not built: the lead would then idle for the time that it now wastes.

**That run failed its closing checks, so it proves no promise.** SeaweedFS had put every object on its first machine, because it takes a port of its own number for itself at any address. The rehearsal could not show this, since there all ports differ.
That disk filled in the last step. Afterwards the generators asked for the statuses of 2.5 million sends that had been turned away, got no answer in 30 s, and reconciled nothing. No other rule was broken.

## Three sites, and 100 million wallets

This was `workloads/nation.toml` on 41 machines with 224 cores, on 281f4cf3 with the two changes above. The round trips were 20 ms from east to west, 70 from east to north, and 90 from west to north.
The generators and the archive were at no distance from any site. Followers had 8 cores and 31.3 GiB, replicas 4 cores, and `backlog_mib` was 9,216. From empty disks the cluster was ready in 130 s.

| Phase | Wait | Committed, a second | Turned away | Target |
| --- | --- | --- | --- | --- |
| 30,000 a second for 30 minutes | +0.40 s; +0.21 s over the whole phase | 30,000 | None of 54 million | +0.5 s, met |
| 100,000 for 50 s | +0.72 s | 100,000 | 0.09% | |
| 100,000 for 100 s, with east cut off for 30 of them | +10.6 s | About 17,000 while it was cut off | 3.8 million | 2 s, **missed** |
| 30,000 for 90 s | +0.45 s | 30,000 | None | |
| 150,000 for five minutes | +3.0 s | 106,000 | 29% | +1 s, **missed** |

| Cores; most resident GiB | Lead builder | A verifier | An rpc node | Ledger's leader | Log's leader |
| --- | --- | --- | --- | --- | --- |
| At 30,000 | 1.0; 16.6 | 0.9 to 1.2; 15.6 to 20.5 | 1.4 to 1.6; 16.3 to 22.8 | 0.7; 1.2 | 0.45; 0.3 |
| At 100,000 | 2.8; 18.9 | 2.5 to 3.9; 17.2 to 20.9 | 3.4 to 3.8; 20.5 to 26.5 | 1.0; 1.6 | 0.6; 0.6 |
| Offered 150,000 | 4.0; 22.5 | 2.9 to 3.8; 20.2 to 27.7 | 4.1 to 4.7; 25.1 to over 31 | 1.4; 4.1 | 0.6; 0.8 |

Cores are of two sampled nodes of a role, and memory of all. Checkpoints took up to 21.7 GiB of disk, near what was calculated.

**The run as a whole failed its closing checks.** The two misses left 16.7 million sends in doubt. A status for an unknown hash searches the archive, and the archive, on one 4-core server and six of one core, then answered nothing for up to 48 s.
So no generator got all its statuses. One of the six reconciled both ledgers. The others timed out on 4,000 archived receipts at once, which the bench now asks for 128 at a time. No other rule was broken by any of 117 million transactions, and no block was lost.

### An rpc node kept its first state

Every rpc node grew from 12.2 to 25 GiB in 13 minutes, along the curve of a verifier that was sending a snapshot. So something held an old state. It was the recorder of past state, which when it is off waited for ever with the starting block in a local variable.
With 4 million wallets that is half a GiB, and nobody had noticed. `/status` now has `holdsStartingState`, and a test waits for it to go.

The nodes would not have lasted, so **all nine were restarted on the fixed build during the first phase,** one at a time, from minute 8 to minute 16. The table includes that. Each drained in a second.
It was ready after 13 to 27 s from a snapshot, or after 28 to 39 s from genesis and deltas. Those that started in the second way stayed at 21 to 23 GiB, against 16, as did the verifier that had sent a snapshot.
They did not grow further at that rate. We suspect that the replaced leaves left their pages half empty, and did not test it.

### Distance limits the rate through wrong predictions

No thread was full at 150,000: the lead's took 0.63 of a core. But it met 3 wrong predictions a second in 11 calls, and ran 93,000 records a second again.
A wrong prediction costs its call's round trip, a wait for a fresher copy of the allocations, and the work since. At one site that was about 9,000 records, and here about 30,000.
At times the other builders found the hold list too slow and joined in, and then all three rewound.

With east cut off, every commit crossed 90 ms. Elections took about a second, but Harrowgate's commits then took 140 to 170 ms, under a new leader that had lost over half of its CPU to its host. The log's took 3.4 s on average for the first 10 s.
A third of the lead's 3 calls a second met a wrong prediction, and the other builder competed. The builders went on competing until the load fell, 50 s after east had returned.
The longest gap between commits was 5.6 s, and a surviving rpc node saw waits of up to +3.7 s, as means over 10 s.

We had expected the rpc nodes' cores to be the limit. Their memory was a second one: in the last phase the kernel killed three at 31 GiB. They were started again, and caught up.

**Not tried.** These calls have thousands of entries, so the later overlapping of small calls should not change them. Fewer edits would help in proportion. A cure must make a wrong prediction cheap or rare at a distance.
Harrowgate could announce a harmful edit a round trip before it applies, or judge the rest of a call past a denial that touches none of it.

## One site, for five minutes

**The question.** With the first two limits changed, which rate lasts for five minutes, with every answer checked? Older figures had 12,000 edits a second, where `250k.toml` has 30,000, so how much do the edits decide?
It takes the same followers for about 20 minutes. Replicas and generators get 4 cores, since none used 3.

This was da606fc9. The machines were Zen 4 this time, and less even: the same work took one rpc node 4.4 cores and another 6.2. So these rows cannot be compared with the steps. Each had a new chain, and 12,000 edits a second.

| Offered | Followers | Result |
| --- | --- | --- |
| 250,000 | As before | Stopped after two minutes. It finalized 240,000 a second from the 20th to the 50th, with the lead's thread at 0.71. But three rpc nodes fell over 10 s behind, a fourth was not ready, and a sixth of the sends had been turned away by then. |
| 200,000 | As before | Stopped after about 90 s. It finalized 98,000 a second. The builders' hosts now took 1.6 and 3.0 of their 8 cores, and the two competed. |
| 175,000 for 300 s | **The builders moved to the two quietest machines,** and nine rpc nodes | +1.08 s, or +0.67 s over the whole run. 0.5% were turned away, all by the four rpc nodes that at some time fell over 13 s behind. |

**So the target was missed.** The highest rate that held is 175,000, for 50 s. For the third row, the three noisiest machines were dropped. Edit rates were not compared.

- **Early outcomes work.** At 175,000 a second, telling the wallet took 0.03 to 0.05 s on average, and at most 0.27 s. In the steps it had taken 0.58 and 0.76 s for the slow payments. The worst window now came from 0.9 s in confirming and committing.
- **The wider excuse for a slow rpc node was not timed by itself, and is not enough.** Nodes that were up to 2 s behind shed nothing. Those that were far behind shed 0.3 to 1.7% of their share. We did not find out which limit closed.
- **The closing check failed again,** in one rule. All six generators reconciled both ledgers, but none got the statuses of its 46,000 or so sends in doubt. As before, rpc nodes logged that the archive gave no answer for 12 to 24 s,
  and this time its server was not full of work: it used 2.4 of 6 cores. So a burst of lookups of unknown hashes can make a SeaweedFS archive unusable for minutes. Whether the fault is in the server or in how the nodes retry is open.

## A run that should pass

**The question.** No run above passed every check. Does one at 150,000 a second, for five minutes and with nothing else in it? It takes the same 36 machines for about 10 minutes, as they come.

It does. On 44912005, with 12,000 edits a second, it gave **+0.61 s,** or +0.29 s over the whole run. None of 45 million sends was turned away, and all six generators found every promise kept and both ledgers reconciled.
No machine was replaced or chosen, and CPU was not sampled. Release 0.2.0 took +1.17 s for that load, on other machines. The difference is about what early outcomes gain.

## What we got wrong

- We sized by cores, and no role ran out of them on a quiet machine. The limits were a message's size, a threshold, wrong predictions, a leak and the slowest machine.
- We rehearsed on ports that all differed, and so missed the archive's fault.
- We put phases that might overload in the same run as one that had to pass. Their waits are separate, but the closing checks are not. A rate that is to count needs a run of its own.
- We tried the highest rates first, and so needed a fourth cluster for one that would hold.

The four clusters took 12, 52, 21 and 11 minutes, and 354 core-hours.
