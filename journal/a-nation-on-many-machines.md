# A nation on many machines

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

All were rented AMD EPYC (Zen 5) VMs with AVX-512, 4 GiB for each core and 32 GiB of disk. They were joined by software tunnels, which took 0.2 to 1.4 cores of each and gave a round trip of 2 ms at least.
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

## One site, for five minutes

**The question.** With the first two limits changed, which rate lasts for five minutes, with every answer checked? Older figures had 12,000 edits a second, where `250k.toml` has 30,000, so how much do the edits decide?
It takes the same followers for about 20 minutes. Replicas and generators get 4 cores, since none used 3.
