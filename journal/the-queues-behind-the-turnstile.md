# The queues behind the turnstile

- **Topic:** Testing
- **Summary:** The 8 s were in the generator and in Tokio's queues. A full chain or rpc node now turns new payments away, and the end of a stall does not.

## The problem

The turnstile lets a new payment wait 800 ms. Yet in a mild overload [a wallet waited 8 s to be turned away](turning-a-wallet-away.md#an-overload), and nobody knew where.

**How we found it.** Five probes called an overloaded node over HTTP/1.1, each going one step deeper. These are their slowest answers, while wallets on shared connections waited 6.5 s at p99 to be accepted.

| The chain's ID | The same, on a new connection | A balance | A pending balance | A fill |
| --- | --- | --- | --- | --- |
| 0.24 s | 0.49 s | 0.65 s | 1.0 s | 1.7 s |

So most of the wait was in no queue that all calls share. It belonged to the shared connections. **The earlier guess,** that the node's other threads fell behind, explains under a second.

## Three queues

| Where | Cause | Fix |
| --- | --- | --- |
| The generator | Wallets that needed a new connection queued for one lock, and each waited for a turn of every one before it. Some gave up after 2 s. | All go on together. |
| A connection's task | Tokio ends a task's turn after 128 operations. Shared among 200 streams, that kept each call waiting for dozens of turns. This came with [our own HTTP/2](a-request-for-a-few-microseconds.md). | A turn lasts until each ready stream has been polled. |
| The turnstile's trip | It went through Tokio's common queue, which threads look at ahead of their own. So it measured too short a wait, and let too many in. | It goes through both. |

The first and the third were in the build that showed the 8 s. The three were read from the code and fixed together, so their parts are not known.

These are payments finalized a second by an rpc node on one core of a very busy machine, with 8 s at each rate. Both builds have the new HTTP/2.

| Offered | 4,000 | 6,000 | 10,000 | Then 1,500 | Told, p99 | Final, p99 at 10,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Before, two runs | 3,986 in each | 5,472; 3,200 | 2,801; 2,570 | 1,157; 1,203 | 4.4; 4.3 s | 10.3; 10.7 s |
| After, one run | 3,986 | 5,800 | 4,927 | 1,478 | 1.3 s | 6.5 s |

That is 85% of the peak at 1.7 times it, so a refusal costs about 0.18 of a payment. By [the formula](turning-a-wallet-away.md#the-problem), the node then keeps 92% at 1.35 times, and 56% at three times. **The aim of 75% needs 0.11,** and a cheaper payment makes that harder.
At 14,000 it kept 3,720, but the generator was then overloaded too.

## Queues that the turnstile cannot see

A full chain sheds a wallet at its send, which leaves it in doubt and its later payments behind a gap. And a front cannot tell that its rpc node is short of CPU.

| Option | Verdict |
| --- | --- |
| Bound the fills in progress by their latency | A far or absent store looks the same, so an election would turn wallets away. |
| Refuse fills while the gate is shedding | That lasts 2 s, so the chain would stand idle by turns. A bank's flood would also shut out every wallet. |
| **For each wallet that is shed, turn away the next eight that are no lighter** | Chosen. It needs no estimate of the capacity: a ninth of the excess still probes for room. An rpc node has a turnstile for its fronts' fills, whose refusals count in the same way. |

The options were argued. The rule has unit tests, and has not been measured under load.

## The end of a stall

A stall defers the receipts and the recording of all its payments, which we put at a third of their cost. After 60 s at 60% of the capacity, that is about 12 s of CPU, and viem's timeouts bring it all within 10 s.
No order of service fits that into 800 ms: either those who have waited a minute wait 25 s more, or newcomers wait some seconds. So after a stall the turnstile lets newcomers wait 8 s, for as long as the stall lasted. A true overload in that time is told late.

## Estimates that spilled over

In a run of 50,000 payments a second on many machines, rpc nodes answered fills with `busy` while half their cores were idle. Their `workers` budget was full, though those threads used only 0.3 cores.

Fills wake about 80 at a time, on eight threads. Two of those were allowed to estimate, and a fill that failed 32 tries went to the three workers. But an idle thread gets through 32 tries in far less time than the others need, so we think that most of each round spilled over.
Now the bound applies only while estimates take over 200 µs on average, which a payment's does not. That cause was read from the code and the run's counters.

That run's workload also sent every payment twice, by our mistake: it had `resend_share` where we meant `resend_shed`. And its balancer gave all the wallets of a dead front to the next one. Both are mended.
