# An income for heavy work

- **Topic:** The chain's rules
- **Summary:** An eighth of a core is free for heavy work, and paid gas earns more. Long transactions run on another thread.

**Problem.** [The first timings](floods-and-faults-on-eight-cores.md) put heavy floods at 1.5 to 2.5 s over the floor, port floods at 0.2 to 1 s, and all of them together at 14.3 s.
The model had promised 0.06 s. It had one executor with a core to itself, but every follower does the heavy work, and a devnet has 10 to 84 of them on one machine.

**Method.** One run for each figure, on an 8-core VM that also held the generator, with 3 confirmers and 30 s of flood. The same run varies by about 0.1 s.

## First, a control

The first timings had none. With five replicas in each group and no flood, the machine is 77% busy and payments wait 0.27 s over the floor. So much of what we had charged to the port floods
was the machine. With three replicas the control is 0.08 to 0.10 s, and the figures below use that.

The floods were faulty too. One that waited for each answer sent a fifth of its rate. One that held 34,000 connections could use up the generator's own descriptors.

## The budgets

Deferred work had 250 ms a cut, but a transaction that had started always finished, and nobody paid that back. So a flood of 0.5 s transactions got a quarter of a core, and a second flood of
200 µs calls another quarter. The reference deployment has about 15 of its 32 cores to spare. Honest payouts, meanwhile, could use only the eighth that was theirs, which ended at 2,700 tx/s.

| Option | Why not |
| --- | --- |
| Smaller budgets | Honest calls shrink with them. |
| Budgets that grow with the work that payments bring and do not use | By arithmetic, it raises the honest rate only to 3,900 tx/s. |
| Count refused work several times over | A flood that pays costs 0.03 coin a second, so it would simply pay. |
| A line for short deferred calls, ahead of long ones | A flood makes its calls short. |
| **One income: an eighth is free, overdrafts are paid back, and paid gas earns more** | Chosen. Ordinary contracts use 2 to 3 gas a nanosecond, and a KZG loop 0.03. So the first earn their work and the second do not, with no list of either. |

These were argued, and only the last was built. With the next section's change it took `heavy-unpaid-100` from 2.40 s and 1,131 sends turned away to 0.30 s and none, beside that control of 0.27 s.

We first capped the income at half a core. At 6,000 tx/s with 30% calls, ten followers on eight cores then fell 16 s behind. That was the machine's limit and not the rule's, but it showed
how fast earned work multiplies, so the cap is the 3/8 that the two budgets had between them. The price of paying overdrafts back is that ten flooding wallets can now time an honest one out, where the model needed more.

## Commits behind a transaction

| Option | Why not |
| --- | --- |
| Pause in the meter's loop | One precompile call can take the whole half second. |
| Commits on a thread of their own | The builder and the rpc node would each need a second copy of the chain's state. |
| Run every deferred transaction on another thread | Each needs a snapshot, and a cut runs hundreds of payouts. |
| **Try for 5 ms, and then start again on another thread** | Chosen. The 5 ms are charged, or a flood just past them would get twice its budget. |

The caller waits 2 ms at a time, so no driver needed a new signal. The simulation waits to the end, and stays deterministic.

## What only a long, mixed run showed

- **An honest payment was refused with `deferred_too_long`.** Its predecessor was 250 ms late, the flood had run up the debt, and so it joined the flood's line. Late releases now have a ration of their own.
  A burst can empty it, but it is back a millisecond later, which the debt under a flood never is.
- **A pending nonce walked the sender's whole queue,** on the executing thread, for each send of a wallet with 30,000 queued. The queue now keeps the end of each run of nonces.
- **A restart replays heavy work** since the last checkpoint, which could be 45 s old. One is now due after 1 s of such work.

## The ports

| Flood | Cause | Change | rpc nodes' CPU seconds, against about 33 with no flood |
| --- | --- | --- | --- |
| Large batches of unfunded sends | Fair queues share the checking threads, but keep them full | Answers with many rejections share 10,000 a second | 117, then 52 |
| Many allocations | One block was 0.6 s late, probably while the builder's one map of them doubled | 256 maps. Four runs then waited 0.11 to 0.19 s, against 0.17 to 0.51 s. | |
| Heavy calls | A quarter of the cores, at the chain's priority | A busy connection's reads yield | Not measured alone |

Pacing every free call was ruled out: at 400,000 tx/s, honest status queries are the largest free load there is. A flood in batches of 64 or fewer is not paced, and still gets only its turn.

With all floods at once, these eight cores are 98% busy and no thread has over an eighth of that: the flooded rpc node has a quarter, the generator an eighth, and heavy work 11%.
That run went from 2.9 s with five replicas, to 1.2 s with three, to between 0.9 and 1.6 s in six runs with the changes above, which is no clear gain. With one process of each role, which leaves cores to spare, two runs waited 0.23 and 0.52 s.

## The weights

The benchmark had never passed. On two idle machines, a refusal with its tombstone took 2.5 times its weight, a slot's write in the packed trie 1.3 to 1.7 times, and BLS operations up to 1.3 times. The same binary varied by 1.3 times
between the machines and between minutes, since a VM's neighbours share its cores. So the weights rose, each transaction brings 40 µs to keep covering `withdrawFor`, and a case that fails is timed again a few seconds later.

## Tombstones from many wallets

The cap was for each sender, so 10,000 wallets could keep 655 million in the end. Folding those of whoever has most, as the queue does, would put a price floor on an honest bank's payroll whenever a flood came.
So past 262,144 in all, a sender keeps 8, and 8 for each transaction that it has paid for. A new wallet whose first payroll is refused in such a time must sign again at one wei more.

## The honest rate

We expected 7,800 tx/s of the default mix, from 600 µs a payout. It is about 850 µs, since the surcharge for mispredictions applies to its loop, and its sender's later payments wait in the same budget. So 4,500 fit, and 5,000 just do not.
At 20,000, one 8-core machine collapsed: answers took over a second, wallets sent again, and payments waited 47 s. With the rpc node and the generator on a second machine, they waited 17.53 s.

## What remains

- Refusing a sender's queued transactions is one step, at 15 to 20 µs each. Wallets that fill the queue with early nonces and then fail can so hold up one block, and a commit, by about 2 s. That figure is arithmetic.
  Their allowances let them do it a few times, and then once in two days. Spreading it out would need transactions that are doomed but still queued.
- A flood that pays 2 coins for each second of work gets 3/8 of a core on every follower. Forty of them on one machine would not keep up.
