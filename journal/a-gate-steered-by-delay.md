# A gate that is steered by delay

- **Topic:** Wallets and the public ports
- **Summary:** Shed a send for the cost of its hash, when the time to append or to execute would be too long. Light callers pass a full gate.

**Problem.** An overload made the cluster slower for everybody. Four cores that carried 13,000 a second committed 4,830 when offered 40,000, and accepted payments waited 41 s.
On a 32-core machine that was offered 150,000, they waited 62 to 82 s. A profile of release 0.3.0 found a loop:

1. `busy` promised that the log had no copy, so it cost a signature check, a read of the state and a commit of the log. That is more than saying yes.
2. Its median took 7.3 s, and wallets send again after 1 s. So the nodes answered 75,000 sends a second for 40,000 offered.
3. The rpc nodes grew from 1.2 to 2.3 of the four cores, which the chain then lacked.

## A prototype showed what is needed

It ran on four cores of an Intel Xeon with AVX-512, with 40,000 offered. Each row is one run.

| Build | Committed a second | Accepted, p99 | Final, p99 |
| --- | --- | --- | --- |
| 0.3.0 | 4,830 | 26.1 s | 41.1 s |
| A refusal that costs one hash | 6,358 | 12.7 s | 29.2 s |
| A token bucket whose rate follows the delays | 3,376 | 6.8 s | 23.2 s |
| Both | 9,071 | 1.7 s | 18.4 s |
| Both, and no refusal holds up its batch | 13,966 and 13,981 | 0.59 and 0.34 s | 18.1 and 17.5 s |

So all three parts are needed. But the prototype weakened `busy`, had no fairness, and turned away 8% in the 12 s after an overload, since its rate crept back by 2% at a time.

## The design

[The manual](../docs/admission.md#overload) has the rules. These are the reasons.

**The answer is a doubt.** A refusal that looks for no copy cannot say "not accepted". Programs already answer -32010 `in doubt` by sending the same bytes again, which is safe, so a shed send is one kind of that.

**A window, not a rate.** The gate bounds how much waits, as the queue's recent rate times a delay.

| Option | Verdict |
| --- | --- |
| A rate that falls on delay and creeps back | The prototype. It remembers the overload, and its gains need tuning for each machine. |
| Shut when the oldest record is too old | Argued. At ten times the capacity, a record that is 0.8 s old has several seconds of work behind it. |
| A fair queue whose turns are paced | Argued. Each shed send would cost a timer and a place in line, and choosing the next client is linear in those that wait. |
| **Length over rate, against a delay** | Chosen. It acts within 100 ms, and has room again as soon as the queue is short. A node that follows nothing needs only one number from one that does. |

**Wait before shedding.** A queue also fills in an election, and nobody should be turned away for that. A gate that cannot yet tell a fault from a flood must brake at once all the same. Braking by waiting makes a false alarm cost only time.

**Fairness is a bucket with a floor for each caller.** A caller may take from the lane only above a level that grows with the logarithm of what it has lately asked for. The level then settles where the flood finds nothing, and all below it is left to lighter callers.
That needs no threshold for "modest". Ranks follow what was offered, not what was taken: a flood spread over 256 connections is *given* less on each than a modest client asks for.

## What failed

The first two builds ran on a 32-core AMD EPYC virtual machine without AVX-512, where four cores carry about 5,300 a second. Each figure is one run.

**1. Letting in the start of each batch.** The gate first took as many groups of 64 as fitted. That looked smoother, and passed a simulation whose clients never resend.
But then nearly every request waited for an append, its refusals with it, and the generator sent it again to the other node. One node shed up to 148,000 a second of the 33,000 that were meant for it.
With 220,000 offered, the four cores finalized under 2,000 a second. A request now gets in whole. The generator had a fault of its own: it took a prompt refusal as a sign that its slow sends would do better elsewhere.
These were changed together, and that run also had a verifier on the reference executor, so the share of each is unknown.

**2. Sparing only the connections that had been shed from slow answers.** With whole requests the rate held, but accepting took seconds:

| Cores | Offered | Committed | Accepted, p99 | Told, p99 | Worst window's p99, over a floor of 17 s |
| --- | --- | --- | --- | --- | --- |
| 4 | 5,000 | 5,400 | 0.77 s | None shed | 18.3 s |
| 4 | 12,000 | 5,400 | 3.50 s | 0.80 s | 20.3 s |
| 4 | 24,000 | 5,600 | 3.46 s | 0.78 s | 19.5 s |
| 4 | 80,000 | 5,800 | 6.33 s | 1.35 s | 20.6 s |
| 32 | 45,000 | 44,500 | 0.20 s | None shed | 18.1 s |
| 32 | 130,000 | 44,600 | 3.70 s | 2.30 s | 20.5 s |

The metrics showed 5,469 full rejections in 25 s at one node. A client with a pool of hundreds of connections mostly uses one that has not been shed in the last 2 s. So the rule now covers all of that client's batches.
A lone send on another connection still gets its rejection, since it holds up nobody.

**3. Ranking a caller once.** A request that waited kept the rank of its arrival. At the start of a flood that is low, so the flood emptied the lane below a modest caller's rank. The simulation found this in one run of a few.

## The last change

It extended that rule to a client's batches, gave repeats 200 ms, and shortened both queues while the node sheds: 100 ms for 200, and 500 ms for 800. These went in together.
Each row is one run of a debug build on three cores of a busy machine, with 25,000 offered for 25 s, so the figures are rough.

| | Committed | Accepted, p99 | Told, p99 | Edits, p99 | Worst window's p99 | Sends that were ever in doubt |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 11,000 | 6.55 s | 0.78 s | 0.81 s | 19.4 s | 217,236 |
| After | 10,300 | 0.85 s | 0.88 s | 0.22 s | 18.5 s | 76,303 |

The independent check passed with `calm full-node --crowd 25000 --seed 90417` on four cores. Of its sends, 9,600 were shed at the gate, 9,335 behind a missing nonce, and 323 at a full node.

## The result

[The manual](../docs/performance.md#overload) has the final build's rows. Beside them, the build before the gate (312a109b) played the first row's workload and seed on four other cores. Offered 21,000 a second, it finalized about 3,800 where the gate committed 9,500.
It had 750,000 sends open at the end, and its run had not finished when it was stopped after 255 s. Part of that difference is other work on the cost of a transaction, which raised what four cores take whole from 5,000 a second to 8,000.

That also made the overloads milder than planned: about 2.2 and 7.3 times what was committed on four cores, and 2.4 times on 32. The earlier build had held its rate at 14 times.
On 32 cores the generator's one thread is now the limit, so a harder test needs several generators. After the first 5 s of calm nothing was shed, though 1 to 40 sends were rejected for reasons that the generator could explain from its own history.



We expected the send path to shrink, and it hardly did. The checks of sends that were being turned away, their threads, and two budgets went. The gate is new, and lives in the admission layer.

| Lines, without tests | Before | After |
| --- | --- | --- |
| The rpc node's `send` | 1,720 | 1,674 |
| Its measures of load and lag | 506 | 569 |
| The gate | | 421 |

## Reads, edits and connections

Reads and edits keep -32005, which for them was always cheap. What was slow was the wait before it, of 3 to 5 s. A client that has once waited in vain now waits 200 ms.
A shorter wait for everybody would have turned banks away in each election.

One client kept 200 connections busy with batches for 12 s, beside a modest one, on four cores. These are the last 6 s of one run each. The modest client never failed, and its p99 was 29 to 42 ms.

| Flood | Build | Answered with a result | `busy` | The flood's p99 |
| --- | --- | --- | --- | --- |
| Edits, 200 to a batch | Before | 381,314 | 114,886 | 3.0 s |
| | After | 356,000 | 832,400 | 3.0 s |
| Balances, 1,000 to a batch | Before | 1,936,000 | 183,000 | 5.0 s |
| | After | 1,452,000 | 1,962,000 | 5.0 s |

So this is only half a gain. The median request is now answered in 0.21 s, mostly with `busy`, but the p99 did not move, probably because requests that joined the line before the first refusal keep their long wait.
And this flood sends again at once, so prompt refusals cost it 7% of its edits and a quarter of its reads.

A full port used to close connections with subscriptions to take new ones, whose clients then came back and closed others. It now refuses the new connection. One case still evicts: if a single client has over a quarter of the port, another client's new connection takes one of its places.
Otherwise one address could lock all others out, by subscribing on every connection.

## Not done

The three open bugs about floods of heavy calls and the price floor are rules of the chain, not of admission, and the gate does not touch them. One credit for each sender in the chain's state could replace the three accounts behind them,
but it needs a protocol version, and [no order of turns](bugs/long-calls-that-paid-timed-out-short-ones.md) helps a call that is as long as the flood's.
