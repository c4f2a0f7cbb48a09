# Waiting wallets kept a node full

- **Topic:** Admission and load

**Found by** [a run of the bench](../a-full-node-after-a-stall.md). Two models that tested the chain's limits found the cause.

An rpc node with one core took 2,100 stock payments a second, and the provers were away for 60 s. The chain caught up within 15 s. A minute after the last new payment the node still used its whole core, gave about 50 receipts a second, and answered `busy` 4,700 times a second. viem threw for payments that had been made.

**There were two causes.**

- Only the last eight blocks' keys were in memory. The end of a stall commits thirty within seconds, so most waiting wallets needed a worker for their receipts.
- A worker's turn was handed to the task that waited for it, which then held it for a whole trip through the request threads' queue. That trip took about a second, since those threads were busy refusing everybody else. So the workers stood idle, and the refused wallets asked again.

**The fix.** The worker that ends a read starts the next one itself. And the keys of up to 128 blocks stay in memory, while they have under a million entries.

These are single runs on a shared and very busy machine.

| Build | `busy` a second, at most | Paid a second, 15 to 30 s after the stall | The core, once the load has ended |
| --- | --- | --- | --- |
| Before | 4,694 | 25 | Full for good |
| Only the workers' change | 0 | 75 | Idle within 20 s |
| Both | 0 | 2,518 | Idle at once |

The first change ends the state, however long the stall was. The second only shortens the time for which new payments are turned away.

**A wrong first try.** With 128 blocks in memory, a search for an unknown hash took 38 to 120 µs of binary searches on a request thread, where it had taken 0.3 µs. That would have been a new way for failing to cost more than succeeding. Each block now has 16 bits for each key, which rule most blocks out, and such a search takes 4.5 µs.

**Cost.** Up to 18 MiB more of keys, at rates under about 50,000 a second.

**Tests.** `every_waiting_read_is_done_without_the_request_threads`, and `memory_finds_the_last_blocks_and_rules_out_no_others`.
