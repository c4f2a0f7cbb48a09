# Where an rpc node's time goes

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
