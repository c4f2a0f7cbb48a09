# Turning a wallet away must cost less than serving it

- **Topic:** Testing
- **Summary:** A refused fill gets the prices alone, the line is kept short, and a busy node slows its waiting wallets' polls.

## The problem

On one core, an rpc node of release 0.5.0 that carried 3,500 stock payments a second finalized 743 to 1,615 of 5,000, and then 10 to 42 of 1,500 ([the baseline](a-bench-that-flattered.md)).
After a refused fill viem asks for the nonce, the tip and the latest block, and each refusal first waited a second in a fair queue. A model that stressed the node put a refusal at three quarters of a served payment.

**The limit.** If a refusal costs the share r of a payment, a node that is offered k times its capacity keeps (1 − kr) / (1 − r) of it.

| r | At 1.35 times | At 3 times |
| --- | --- | --- |
| 0.75 | Nothing | Nothing |
| 0.2 | 91% | 50% |
| 0.11 | 96% | 75% |

A small HTTP/2 request costs about a tenth of a payment, whatever its answer. So the aim of 90% at 1.35 times allows two requests for a refusal, and that of 75% at three times allows one.

## Options

| Option | Requests | Verdict |
| --- | --- | --- |
| Answer `busy` | 8 or more | viem repeats it three times. [Measured earlier](a-crowd-of-stock-wallets.md). |
| Reset the stream, or answer HTTP 429 | 4 or more | viem repeats those too. |
| Answer -32002 | 4, one for a block | Release 0.5.0. It stays at the plain URL. |
| Fill it, and shed the send | 2 | The fill is the costliest call, and the wallet is left in doubt. |
| **Give the prices alone, and refuse the nonce** | 2 | Chosen, at `/wallet`. |
| Say that the payment would revert, or name another chain | 1 | These are the only answers on which viem gives up at once, going by its source. Both are false. |

The model's prototype had the prices, and a line of at most 512. It kept 2,030, 1,428 and 1,004 of 2,600 at 1.35, 1.9 and 2.7 times that, and recovered at once. Neither change alone saved the node at the highest rate.

Three things were added to it:

- **The line is measured in time,** as the gate's queues are. Each block brings a pause while its receipts are given, and a fixed 512 would refuse wallets in that pause well below the capacity. So it is short only once a wait has been in vain.
- **A full line takes a lighter caller** in place of a heavier one. Otherwise one client could keep it full.
- **A payment is judged once.** The call for the nonce would otherwise join the line as a newcomer, get in as often as a fill does, and then be refused at its estimate, having cost the most for nothing.
  A hash of the sender would give every front the same decision with no table, but a flood could choose senders that pass.

No waiter has a timer. Places come free all the time while anybody waits, and overdue waiters are dropped then.

## A stall

Blocks at `/wallet` [list nothing](wallets-beside-large-blocks.md), so a stall no longer costs bytes. It still costs calls. viem repeats a held call every 10 s, gets `null` at 28 s, makes four calls, and then polls the head every 4 s.
After a minute that is about 15 calls a second for each payment a second, against the usual 3.

The first run offered one core 2,100 a second through a stall of 60 s. The node had finalized 37,330 and turned away about 86,000 when the run was stopped, and 65,098 were still open 42 s after the stall. That rate was meant to be 60% of the node's capacity, and was probably nearer 85% on that machine.

| Option | Verdict |
| --- | --- |
| Hold a receipt through viem's fourth timeout | viem ignores that error on its first call, but throws on a later one, and the node cannot tell them apart. |
| Hold every poll of the head until there is a new one | It would wake all of them at once, and hang a developer's call at an idle chain. |
| **Give polls a turnstile of their own, which delays them by up to 7 s** | Chosen. viem counts its 4 s from the answer, so a busy node gets a third as many, and an idle one delays none. |

## The cost of a read

A profile of a front with ten reads for each payment is flat: HTTP/2 27%, the kernel 17%, allocation 11%, admission 8%, Tokio 6%. A small request cost it about 68 µs on two threads. At its rpc node, tasks, timers and wake-ups were 15 to 20%, and reading the state 8 to 10%.

- The small reads of one message from a front now share a task and one wait for the check of the head.
- A front's calls for the head's number, or its header, share one question. A balance cannot be shared, since each wallet reads its own.
- Each request built and dropped two spare connections, as the defaults of a struct.

These landed together, and [gained almost nothing](#what-a-payment-with-ten-reads-costs) at the one rate that was measured.

**Wrong guess.** We expected a refused request to cost 10 to 15 µs, which would have allowed 75% at three times with two of them. Going by the rate that a full front kept, it costs 25 to 35 µs.
The next step is to serve small streams inside their connection's task. Threads that owned their connections [once gave 15%](cost-of-a-stock-payment.md#a-second-attempt-at-300-µs).

## Measurements

Release builds of 0.5.0 and of `8674aba8`, on a 32-core AMD EPYC virtual machine without AVX-512. The two ran side by side, and not alternately, on cores that were swapped for the second run. Other clusters used the rest of the machine. Every run is listed, in order.
**The collapse is gone, but every aim for the rate, the wait and the cost was missed.** No change was measured by itself.

### An overload

`stock-overload.toml` with 500,000 wallets, these rates for 8, 10, 10, 10 and 11 s, and a drain of 35 s. The rpc node has one core, and the floor is 4 s. Its capacity was about 3,500 in the first run, and between 2,500 and 3,500 in the others, when the host was busier.

| Offered, a second | | 2,500 | 3,500 | 4,700 | 9,000 | Then 1,500 |
| --- | --- | --- | --- | --- | --- | --- |
| Finalized a second | 0.5.0 | 2,489; 2,489; 2,485 | 3,477; 2,129; 1,644 | 1,250; 334; 341 | 114; 27; 8 | 21; 11; 3 |
| | New | 2,489 in each | 3,456; 2,884; 2,746 | 2,980; 1,816; 2,238 | 1,934; 1,635; 1,845 | 1,489; 1,483; 1,483 |
| p99 of those behind no nonce, s | 0.5.0 | 4.1; 4.2; 4.4 | 6.8; 74.7; 10.5 | 77.6; 71.4; 66.5 | 68.3; 63.1; 59.0 | 59.0; 53.3; 48.3 |
| | New | 4.1; 4.1; 4.3 | 10.8; 13.2; 12.1 | 12.6; 11.0; 12.5 | 9.7; 7.4; 7.2 | 4.3; 4.1; 4.1 |
| p99 to hear of being turned away, s | New | Nobody | 8.0; 7.6; 7.2 | 7.0; 1.8; 6.8 | 1.2; 0.9; 0.7 | 0.2; 0.2; 0.3 |

The new build broke no promise, and turned away 59 to 117 wallets after the load had fallen. Release 0.5.0 left 900 to 2,263 payments open at the end of the drain, and each of its runs also reported one breach of P8, which we did not look into.

**Waits are longest in the mildest overload,** and the turnstile allows only 800 ms. So there is another queue, behind it or before it, which we did not find. A guess is that the turnstile sees only the request threads, and lets in more than the node's other threads can follow on the same core. That is the next bottleneck.

One earlier run, before HTTP/2 was driven directly, put a front on one core. Offered 3,500, 6,000, 13,000 and then 1,500, it finalized 2,536, 3,562, 1,265 and 1,479, with a worst p99 of 5.3 s. We cannot explain the first of those. A full chain was not tried.

### A stall

One run of `stock-stall.toml` at 1,500 a second, with polls slowed. Our own time limit stopped it before its checks, 140 s after it began. Of about 135,000 payments, 104,563 were final, 28,330 had been turned away or refused, and 1,545 were still open.
So it **turns away about a fifth, against an aim of 1%.** The first run had another rate, so the gain from slowing the polls is not known.

### What a payment with ten reads costs

`stock-reads.toml` at 700 a second with 200,000 wallets, on four cores for each cluster. These are µs of CPU for a payment.

| | Front | Rpc node | Both |
| --- | --- | --- | --- |
| 0.5.0 | 1,121; 1,287; 1,326 | 683; 802; 828 | 1,804; 2,089; 2,154 |
| New | 1,157; 1,314; 1,309 | 661; 769; 765 | 1,818; 2,083; 2,074 |

The rpc node gained 3 to 8% in each pair, and the whole nothing. The aim was half. At this rate a message has few reads to share anything, and a higher rate was not measured.
