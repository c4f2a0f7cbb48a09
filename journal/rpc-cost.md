# Where an rpc node's time goes

- **Topic:** Wallets and the public ports
- **Summary:** Where an rpc node's time goes, and which savings were kept.

## The first profile

**One run, on a starved machine.** `kestrel bench` offered 25,000 transactions a second for 42 s to two rpc nodes, with
400,000 wallets, one builder and one confirmer. The 32 cores had a load average of 170 to 215 from other work. So the
shares below mean something, and the times are only upper bounds. Nothing here has been repeated on a quiet machine.

**Measured, with `perf record` on one node for 10 s.**

| Share of samples | Where |
| --- | --- |
| 70% | Request threads. Recovering senders alone is about 26% of all samples. |
| 16% | The driver: execution, and tracking statuses |
| 1% | The history's writer |

Writing history was expected to be the second largest cost, and bulk loading of sorted tables was planned for it. At 1%,
not counting compaction, it was not built.

**Measured: the door collapsed before the CPU ran out.** The chain finalized 12,000 a second and the rest got `busy`, with
every promise kept. But the median send took 1.8 s to be accepted. Wallets resend after 1 s, so the bench counted 712,000
sends in doubt among 1,050,000 offered, and the nodes did the work of the copies too.

The cause is argued. Signature checks ran in 8 lanes of 64, answered in order, so one descheduled thread held up all 512.
At 40 ms a wait, that is about 13,000 a second. And the queue's bound was a count, which is 0.2 s of work on a free machine
and seconds on a starved one.

**Changed, and not yet measured.**

- Batches of 256, on half the cores.
- A send that has waited 1 s for its check is turned away unchecked.
- HTTP extensions are dropped before jsonrpsee copies them into each call of a batch, and the slow path of a status query
  is boxed. The profile showed both as copying and allocation.
- The head's block is serialized once. Wallets fetch it before every send.

**Measured: methods, during that run,** with `cargo run --release -p kestrel-rpc --example time_methods -- URL`, on a block
of 28,535 transactions.

| Median | Methods |
| --- | --- |
| Under 1 ms | Status, receipt, balance, storage, gas price, pipeline |
| 1 to 5 ms | Transaction, code, proof, call, fee history, one sender's logs in the block |
| 16 ms, 2 MB | The block with hashes |
| 56 ms, 10 MB | All its logs |
| 260 to 310 ms, 23 to 39 MB | The block with transactions; its receipts |
| 70 to 310 ms | Whatever asks the log's leader: a status never sent, the pending nonce, an estimate. The log was starved too. |

## The second round

Two rpc nodes spent 190 µs a transaction. `perf` on one, at 15,000 a second among 1,000,000 wallets, put 20 of its 88 µs in recovering
senders, about 19 in JSON-RPC and its allocation and scheduling, 3 in the table of open transactions, and 2.4 in the history. The rest
was the chain: execution, tries, and clearing fresh pages. Every run here shared the machine, with a load average of 90 to 140.

| Option | Outcome |
| --- | --- |
| **[Recover eight senders at once](sender-recovery.md)** | Kept. 22 µs a node became 6. |
| **Answer a batch of sends or status queries whole** | Kept. jsonrpsee parses each call three times, and gives it a copy of the extensions and a boxed future. JSON fell from 4 to 8 µs a node to 1.5. Anything unusual still goes to jsonrpsee, so errors have one source. |
| **Queue sends in groups of 64** | Kept, not timed alone. Each send had two queue entries, two channels and a future. |
| **[Take statuses and readers off the driver](rpc-reads-and-the-driver.md)** | Kept. It saves the driver under 1 µs of CPU. The aim was its waits, which were not measured. |
| Shorter keys in the history's index, or bulk loading | Not built. The whole history is 3 µs, so it could not repay a migration. Its compaction was not measured on a long chain. |
| No index at all, since the log has one | Not built. Every receipt would then need the log's leader. |
| Cheaper watchers and outcome messages | Not built. Neither showed in the profile. |

| Run, once each | Two nodes, µs a finalized transaction |
| --- | --- |
| 0.1.0 at 15,000 a second | 172 |
| The same straight before it, with these changes and others' to the chain | 145 |
| 50,000 a second offered, 35,000 finalized, the rest `busy` | 122 |

**The aim of 110 was not shown.** The wrong guess was that a run at 15,000 a second would have the same shares as one at 50,000. It has as
many requests and as many turns, so waking threads was 18 of a node's 81 µs, and rose as the node became quicker to answer. Half of
that is the compute pool, woken for small jobs.

**Under overload.** At 100,000 a second offered, with two thirds turned away, a node's request threads spent 5.6 µs for each offered
transaction, status queries and the accepted third included. So shedding needs no cheaper path. `busy` still asks the log's leader about
each hash, since the answer promises that no other node took it.

That run lost 170,000 status queries to their 1 s limit. The likely cause: a query for a transaction that the node had not yet read waited
until it was *executed*, and held up its batch. It now waits only until it is read. That has not been run under load. A send that looks
wrong still waits up to 2 s for the draft, and holds up its batch, which probably explains the run's 126,000 sends in doubt.

**Whole blocks** were the slowest reads, and their profile is flat. About a quarter is jsonrpsee copying the reply and parsing it again.
Rendering pages on a quarter of the cores took a full block of 30,000 from 7 to 5 µs a transaction, and its receipts from 8.2 to 6.5.

**A restart under load,** once, at 8,000 a second among 1,000,000 wallets, with a load average near 290: serving after 8.0 s. The history
took 2.0 s to open, the checkpoint 1.8 s, and the replay 4.1 s. That starved run turned 2% away as `busy`. The first two steps could
overlap, but the history's last block bounds which checkpoint may be used, so that needs a change to the follower's start. Not built.
