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
