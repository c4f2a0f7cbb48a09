# A backlog at the wallets

- **Topic:** Wallets and the public ports
- **Summary:** Behind an expired backlog, a sender with open transactions is rejected and not shed, since no order of taking its resends could undo their pile.

**Problem.** [The gate behind an expired backlog](expired-backlogs.md) made 14 cells of [the sweep](a-sweep-of-outages.md) worse than they were on 709bc6a5. All had deadlines, and a thousand busy senders who resend what is shed.

## The cause

A wallet that hears `overloaded` resends, and goes on signing higher nonces for its new payments. In a stall of 90 s that piles up 140,000 sends, and every one stands behind nonces that have expired.
When the gate opens they are all accepted, queued and refused. A refusal costs a follower about twice a payment, so a verifier with little to spare misses again, and the gate closes on a new pile.
With the builder held and no provers for 90 s, 212,000 were refused in one batch of blocks, and 221 payments were made in the first 50 s. 709bc6a5 had no pile, since it accepted those sends during the stall and expired them as they came.

## Options

Each figure is one run of a cell, in a release build on two cores of a shared machine. It is the share of new payments that were made from 60 s after the outage, or else how soon they were back to normal.

| | Verifier held, no provers for 20 s | No provers for 90 s | Builder held, no log for 90 s, no deadlines |
| --- | --- | --- | --- |
| Before | 0% | Back in 60 s with the builder held; 0% with the ledger held, in the sweep | 1%, in the sweep |
| Take resends by nonce, and pace them by what the chain has shown that it can commit | 0% | | 0% |
| The same, with fewer checks repeated | 6% | | 2%, and 1% with no slow answers |
| The same, with a longer queue at the gate | 7% | 1% with the builder held | 3% |
| **Reject behind the sender's own backlog, and give a line a longer queue** | **Back in 10 s** | **Back in 10 s** with the ledger held | **Back in 40 s** |

The rejection needs deadlines, so the last column is the longer queue's alone. The first two had no pile and so no line, and are the rejection's alone.
With the verifier both held and away for 90 s, payments were back in 20 s.

### Taking resends by nonce failed

We first tried to pay the pile. The node remembered each checked send's sender and nonce. Once a sender's next nonce was in, it called the unbroken run that it had seen waiting behind that, and shed all others unchecked.
In a model whose wallets resent every 2.5 s, every backlog drained, and no send waited 10 s behind a gap. The code is in the commit "Take a line's resends in the order of their nonces", which the next one takes out.

On real processes it lost three times, and each time we mended something real and too small.

1. Calls were limited by the room before execution, which is under a second of records. So 500 a second got in.
2. Each acceptance made the node forget which of that sender's sends were early. And a batch stops where it brings the nonce before one that was shed, which is nearly everywhere in a generator's batch.
3. The gate shed four in five of the sends that were due. That led to the longer queue, below.

**The wrong guess was that a resend comes within a round.** An impatient wallet copies a send that has no answer after a second, and resends each copy that is shed. So while answers are slow, its copies multiply.
With 41,000 sends open the node was offered 100,000 a second, and it answered four repeats for each send that it accepted. The nonces that the pile waited for were new payments, and by our reading those waited in the wallet's own queue behind the copies.
Whatever keeps a backlog waiting feeds that. The old rule refused much of it, but so ended it.

### The rejection

While the chain has an expired backlog, a send from a sender with a transaction in it gets `sender_backoff`. That reason already means "wait until your transactions are final", and both client packages know that it can pass.
The wallet then keeps its nonce, so no pile forms. A sender with nothing open still gets `overloaded`, since its send can be paid as it is.

| Option | Verdict |
| --- | --- |
| Accept and expire them, as 709bc6a5 did | That is the backlog that never ends. |
| Reject every send | A stock wallet's payment is good once the stall is over, and its resend costs no look at the log. |
| Reject only nonces past the sender's first expired one | A wallet that has heard of the expiry signs that nonce again. Its shed send stops its batch, so the rest would pile up. |
| A new reason | Clients and fronts of the last release would not know it. |

**It costs** the slow path for each such send, with a barrier in the log for each batch. And a busy wallet's payments in a long stall fail at once, where they were refused minutes later. In the cells above they are about 2,000 a second.

### A longer queue for a line

The gate allows its own queue 100 ms while it sheds. In a storm of resends, each step of an admitted send waits behind requests that are only being shed. The gate took that for its own queue, and let in 3,000 a second while execution was idle.
Shedding more could not shorten that wait. So the resends that a [line](resends-in-line.md) has called may queue for a second longer. Other heavy clients then find the gate full sooner, and light ones still have the lane.

## The whole sweep again

With both changes, on a cluster, **222 of the 239 cells that ended held,** against 203 of 240. Each ran once.

| Cells that held, of 30 | 20 s | 90 s | Before, 20 s | 90 s |
| --- | --- | --- | --- | --- |
| Stock wallets | 30 | 29 | 30 | 29 |
| Stock wallets, with deadlines | 30 | 30 | 30 | 30 |
| Busy senders | 30 | 20 | 30 | 21 |
| Busy senders, with deadlines | **30** | **23 of 29** | 24 | 9 |

So the rejection did the work. The longer queue changed no count, though it shrank the piles: with the builder held and no log, the backlog 80 s later was 51,000 against 269,000. That cell held on our own machine, and missed there.

One cell is still worse than on 709bc6a5. With the builder held and Harrowgate away for 90 s, payments were back in 70 s. No node knows of an expiry then, so all 180,000 are accepted, and must be refused.
The other 16 misses are all of 90 s. In eleven the log or the rpc node was away, so the pile forms where no node can answer it. In the other five a held verifier has 90 s of accepted payments to go through.

**The worst is a held verifier with deadlines, after the rpc node's outage.** The pile of 180,000 is accepted within seconds, and the verifier needs a minute for it, so all of it misses. Nothing was paid for the 70 s of load that followed, which broke the part of P13 that says that the chain pays again.
The failed design had a limit for that: a line let in only what the chain had shown that it could commit in time. It was never tried by itself.

## What is left

After 90 s without the log, the backlog of 215,000 was gone in 40 s, but 107,000 of it was refused. Those are accepted out of order, or behind a bad leg that takes its sender's later payments with it.
Taking them by nonce refused a fifth as many in its first minute, and did not drain. It may suit wallets that keep one copy of a send under way, which the generator's do not.
