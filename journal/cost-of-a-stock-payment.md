# What a stock wallet's payment costs an rpc node

- **Topic:** Wallets and the public ports
- **Summary:** Share an estimate's barriers and a block's reply, pass the router by, and keep recovering senders only when asked.

**Problem.** [Holding its calls](holding-calls-for-receipts.md) brought a viem payment down to four calls. Before that it had cost the rpc nodes about 3,600 µs, and 1,000 such wallets a second ran 1.8 s over the floor.
The aims were 300 µs, 20,000 payments a second within 0.5 s of the floor, and 16 KiB for each waiting connection. **The rate was met, and the other two were not.**

## The first profile

With the four calls, one node at 1,000 a second spent 1,230 µs on a payment, in a lightly optimised build on a very busy machine. No function had over 8%.

- The allocator had 15%, and the router's layers were most of the named frames. There were five, and each cloned those below it and boxed its future, for every request.
- Threads of low priority had 10%, and 27 fills were `busy`. Each estimate made its own barriers, took a worker, slept there until the next copy of the state, and ran a token transfer about eight times.

## What changed

| Change | Why it is safe |
| --- | --- |
| A `POST` goes straight to the JSON-RPC server, and a lone call skips the machinery for batches. | It takes the same budgets. |
| Estimates that arrive together share one check of the head, one end of the log and one question to the driver, and run on their own request threads. | Anything partial, deferred, floored, failing or over 150,000 gas goes the general way. |
| An estimate skips the second ample run if the first never read the gas left, and the next block if it read neither that nor the block. | Such a run cannot differ. A transfer takes three runs. |
| The head's hashes and the 16 newest full blocks are encoded once and deflated once. Each reply stores its own ID around the shared blocks. | Only finalized blocks are kept. |

The first three landed together, so their gains are not known apart. On the busy machine they took the 1,230 µs to 800, and the p99 of a result from 2.4 s to 0.54 s.

Compression was measured by itself, with real clients beside 1,500 a second. At `/wallet` it took ethers from 217 to 118 kB, and web3.py from 613 to 354. At the node's own URL it took ethers from 16.7 to 5.0 MB.
Compressing every large reply was not built: it would be paid for each caller, where a block is paid for once.

The first version let any number of request threads estimate. That undid the workers' promise that one client can have only a quarter of the cores. Waiting for a permit would leave permits idle in the run queue, so an estimate tries for one, yields, and in the end goes to the workers.

## On an idle machine

Release builds on 32 AMD EPYC cores without AVX-512, with two rpc nodes, three confirmers, and the reference mix and edits. Each row is one run of 20 to 30 s, and CPU includes the 17 s that it takes to drain.
The second build also has the other changes of those twenty minutes.

| Payments a second | Build | rpc nodes, µs a payment | Result, p99 | Over the floor |
| --- | --- | --- | --- | --- |
| 1,000, each with a connection | Before, 8019b4c7 | 2,695 | 80 ms | 0.09 s |
| | After | 1,745 | 80 ms | 0.07 s |
| 5,000, sharing HTTP/2 | Before | 1,715 | 129 ms | 0.15 s |
| 20,000, sharing HTTP/2 | After | 623 | 438 ms | 0.29 s |
| 20,000, with synchronous sends | After | 526 | 296 ms | 0.21 s |

At a low rate nothing shares a barrier or a wake-up, which is why the same payment costs three times as much there. The last two rows differ by two requests and one cancelled stream, so a request costs under 50 µs.
That leaves over 400 µs in the fill, the send, the receipt and two nodes' following. The profile at 20,000 is flat: the kernel has 24%, two fifths of it in switching and waking threads, and 90% of all time is on request threads.
A call still wakes its task once for each stage that it passes. The next step would be a thread for each core that owns its connections and takes whole batches through those stages, which is the shape that a front node needs anyway.

## Memory

4,000 connections that each waited for a receipt took 30 KiB each before, and 22 KiB after the router's layers had gone. Those figures are the process's, without TLS or the kernel's sockets. An idle connection takes 18 KiB.
We guessed that the TLS stream inside each connection's future mattered, and boxed it. It gained nothing that we could measure.

hyper gives each HTTP/1 connection two buffers of at least 8 KiB, with no setting below that. So 16 KiB needs a waiting socket to be parked outside hyper.
A million waiting connections take about 21 GiB today, and 62 nodes at the default of 16,384 connections each. Behind a proxy that speaks HTTP/2 they are 5,000 connections.

## Recovering senders at a poll stays

A status poll for another node's transaction recovers its sender, as a guard against a forged record that reuses a finished hash. A study put that at 4.1 µs a transaction with AVX-512, and 20 µs without, and proposed checking every arriving record in batches.
We did not build it. [A batch's check](batch-signatures.md) costs 15 to 20 µs a signature at 512 to 2,048 of them, and every node would pay that for every record that it did not admit, asked about or not.
That is a loss with AVX-512. Without, it would about halve the cost at two nodes with 1.6 polls for each transaction, and gain less with each further node. A stock wallet's held receipt recovers nothing, so for it the check would be pure cost.
These are sums from earlier measurements, and not a comparison of builds.

## A second attempt at 300 µs

**It was missed again.** A profile with call graphs, of one node at 2,000 payments a second on four busy cores, gave these shares. A fifth of it was past state and the generator's setup, which the figures below do not have.

| Part | Share |
| --- | --- |
| HTTP/2 and its sockets | 19% |
| Following the chain | 13% |
| The estimate's three runs | 7% |
| Small calls to the log and Harrowgate, and their batchers | 6% |
| Signatures, nearly all recovered one at a time | 5% |
| Holding receipts | 3% |

No part is large, so we looked for what made them all slow. Batches formed only while a stage was occupied, so a node with CPU to spare took each payment alone through every thread.
These were then built behind switches (8424d845), and run once each at 20,000 a second for 16 s, with 11 s proofs, on the idle machine.

| Variant | rpc nodes, µs a payment | Result, p99 |
| --- | --- | --- |
| Budgets take their lock once and set no timer if there is room. One task watches for a drain on behalf of all holds. A woken hold reads its receipt at once. | 663 | 0.31 s |
| Also pacing: fills and lone sends leave in batches every 10 ms, and appends every 4 ms, once a batch would have eight. This run was profiled. | 626 | 0.32 s |
| **Also 8 request threads for 16, and a block's receipts woken 256 at a time** | 529 | 0.16 s |
| Pacing, 6 threads that each own a share of the connections, and 3 for the rest | 452 | 0.29 s |
| The same, and each of the 6 waits out a millisecond before it parks | 475 | 0.44 s |

The third row was then timed alternately with the build before all of this (ee3e7276), three times each, with evenly drawn senders. It took 523 to 542 µs against 678 to 680, and a result 0.16 to 0.19 s against 0.30 to 0.44.
That build also had [a turnstile](a-crowd-of-stock-wallets.md), which refused nobody. The CPU through fronts was not measured again.

We expected most from pacing, and it gave 6%. Fewer threads gave more: in the second row 14% of the time was still in two functions that switch and wake threads.

Threads that own their connections were cheapest, and were not chosen. Nothing can take work from such a thread, so parsing one request of 16 MiB would stall a sixth of all clients, and a proxy with one connection would get one core.
Neither that nor its effect on batches at the peak was measured. It is the next thing to try, for small requests only.

Two nodes' following takes about 110 µs of the total, going by a batched send. What is left of 300 would allow under 50 µs for each of four requests, with the estimate and the signature.
