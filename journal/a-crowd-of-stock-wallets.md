# A crowd of stock wallets

- **Topic:** Wallets and the public ports
- **Summary:** New connections, and the calls that begin a payment, reach the request threads a few at a time.
- **Overturned by:** Its figures for an overload: [a-bench-that-flattered](a-bench-that-flattered.md)

**Problem.** [The gate](a-gate-steered-by-delay.md) was built for batches, where a refusal costs a hash. A stock wallet that it sheds has already cost a connection, a fill and two replies.
Two cores that carried about 2,000 such wallets a second committed 1,050 when offered 6,000, and accepted payments waited 18 s over the floor.

The queue was the request threads' own. A payment takes dozens of turns there, and so do the node's feeds from the log and Harrowgate. Each turn waited behind the whole crowd.

**It is only partly solved.** Wallets on their own connections now keep most of the rate, but wait too long. Wallets that share connections wait little, but lose most of the rate.

Every figure is one run with 2 s proofs, which keep the connections within the machine's descriptors. Those on two cores are from a busy machine, and are rough.

## A door for new connections

[The manual](../docs/admission.md#a-crowd-of-new-connections) has the rules.

| Option | Verdict |
| --- | --- |
| Stop accepting, and leave the rest to the kernel | Argued. It is the cheapest, but its queue of 4,096 is seconds long, nobody is told, and a wallet that returns for its receipt waits like any other. |
| Bound the first calls that are in progress | Argued. It would count those that wait for a far or absent store, and slow clients. |
| Peek at each request, to favour receipts | Argued. TLS hides it. |
| **Hand over a few at a time, through the back of the threads' queue, and close the overflow** | Chosen. It needs no rate or delay to be tuned. |

Tokio puts a task at the back only if another thread spawns it, so the door has a thread of its own.

| Build | Cores | Offered | Committed | Worst window's p99, over the floor |
| --- | --- | --- | --- | --- |
| Before | 2 | 6,000 | 1,050 | 17.9 s |
| With the door and [pacing](cost-of-a-stock-payment.md#a-second-attempt-at-300-µs) (60fded40) | 2 | 6,000 | 1,820 | 9.9 s |
| Also the turnstile below, on an idle machine that carried 3,800 | 4 | 12,000 | 3,060 | 6.0 s |

The first two rows are no clean comparison, since the generator changed too. It had sent each refused wallet's payment again in a batch, which no wallet does, and had given a wallet a new address for each connection.
The later rows also draw senders evenly. The generator signs with nonces of its own, so a refused payment leaves that sender's next one behind a gap for up to 30 s.
With uneven senders, a run with the door on two idle cores committed 2,460, but was 39 s over the floor, took 21 s to accept at p99, and had not recovered after 5 s. Its generators could not open all their connections, and we did not find out how much of the rest was theirs.

With the door, a fill on an open connection took at most 0.6 s. The rest of the wait is outside. viem's retries take a second. And the door's thread took 22% of the node's CPU and still fell behind, so the kernel's queue overflowed and clients repeated their SYNs.
Half of that thread's time is in closing sockets.

## Shared connections, where refusing costs as much as serving

Behind a proxy there are few new connections, so the door does nothing. A turnstile did the same for fills, nonces and estimates at `/wallet`: 32 for each thread and each trip through the queue, and an error after 1 s.

| Build | Cores | Offered | Committed | Accepted, p99 | From 5 s after |
| --- | --- | --- | --- | --- | --- |
| No turnstile | 2, which carry 2,900 | 11,000 | 2,250 | 32.5 s, and calls for receipts failed | 30% still turned away |
| It answers -32002 | 2 | 11,000 | 880 | 3.5 s | Nobody |
| The same, on an idle machine | 4, which carry 5,600 | 18,000 | 1,560 | 1.7 s | Nobody |

Its first version answered `busy`. viem repeats that three times, and then falls back on other methods and repeats those. So a refused payment made eight calls where a served one makes four, and a debug build committed 215 a second against 368 with -32002.
Real viem would also read a block, which the generator does not.

So the turnstile bounds the wait, at 28% of the rate. It also turned away 7% at 5,900 a second, about 5% past the capacity. It was kept, since without it those who had already paid lost their receipts, and the node did not recover.
We expected a refusal to be cheap, but an HTTP/2 request costs about as much whatever its answer. Keeping the rate needs a refusal before a task is spawned, or one at the proxy.

## Batches

These needed no change, apart from one regression. Beside a flood of large batches from the same address, 61 of 60,000 honest sends were shed, since a crowded client's batches may not have nonces out of order.
Sparing every batch of up to 64 was proposed, but an overloading client's own can be that small. A batch is now spared if it is far smaller than the one that was shed.

An earlier miss on 32 cores, of 3.9 s over the floor, had a single generator that fell 3 s behind. With five, [the wait](../docs/performance.md#overload) is 1.3 s over. At 190,000 offered for 30 s, that machine committed 108,000 a second.
On another host of the same kind, four cores committed 13,700 of 33,000 and 12,700 of 110,000 for 45 s, at 2.0 and 2.1 s over the floor. The two-minute rates were chosen from those, and so came out below three and ten times.
