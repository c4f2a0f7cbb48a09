# Turning a wallet away must cost less than serving it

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

These landed together, so their gains are not known apart.

**Wrong guess.** We expected a refused request to cost 10 to 15 µs, which would have allowed 75% at three times with two of them. It costs about 32 µs on a full core.
The next step is to serve small streams inside their connection's task. Threads that owned their connections [once gave 15%](cost-of-a-stock-payment.md#a-second-attempt-at-300-µs).
