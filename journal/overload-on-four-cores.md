# An overload on four cores collapses the chain

**This is partly fixed.** The head keeps moving and an rpc node takes far less memory, but the cluster still needs minutes to recover.

**Found by** the load generator.

**How it showed.** `kestrel bench --verifiers 1 --ledgers 3 --logs 3 --provers-per-block 1` played this on four cores, which other work shared. The cluster carried about 9,000 a second there.

```toml
drain_s = 240
phase = [
  { duration_s = 15, tx_per_s = 500 },
  { duration_s = 120, tx_per_s = 20_000 },
  { duration_s = 45, tx_per_s = 500 },
  { duration_s = 30, tx_per_s = 500 },
]
system = { confirmers = 2 }
population = { allocations = 50_000, wallets = 100_000 }
load = { edits_per_s = 1000 }
```

Each row is one run of a debug build. The machine's other load varied, so only large differences mean anything.

| Build | Head after 220 s | An rpc node after four minutes | End |
| --- | --- | --- | --- |
| Larger batches for checking the sends that are turned away | 50 | 4.1 GiB | Stopped at 6.0 GiB, with 550,000 open |
| That, and the first fix | 100 | 7.0 GiB | Stopped, as the cluster passed 25 GiB |
| Both fixes, without the larger batches | 88 | 3.1 GiB | 3.9 GiB, and 3,982 open after 480 s. It **failed**: no rpc node answered for those. |

**Causes and fixes.**

1. Once one of a wallet's sends is turned away, its later nonces can only wait and be refused. They were 71% of the first run's outcomes. During an overload and for up to 30 s after it,
   a send gets `busy` if its sender has too few open transactions to fill the earlier nonces. The nodes notice an overload only in waves, so many such sends are still taken.
2. Each block holds its own copy of the queue's indexes, and of the tombstones' nodes that it changed. The 512 MiB for an rpc node's recent blocks counted neither. It now counts both, by an estimate.

**Tests.** `after_an_overload_a_send_behind_a_missing_nonce_is_turned_away_and_one_in_order_is_not` in `crates/rpc/tests/node/overload.rs`, and `an_empty_block_counts_its_copy_of_the_queue`.
`some_node_settles_a_send_in_doubt_under_overload` and `a_full_backlog_fits_in_the_memory_that_the_manual_gives_an_rpc_node` are expected to fail.

**Cost.** Around an overload, a wallet that sends its nonces out of order, or to several nodes at once, must send some again. After many refusals a node keeps the state of fewer past blocks.

**What is left.** `busy` promises that the log lacks the transaction, so it needs a signature check and a node that has read the log to its end. A node that is short of CPU says `in doubt` instead, the wallet sends
again, and the load feeds itself. Beside a second cluster, at 10,000 a second, 96% of such answers were `in doubt`. With batches sixteen times as large about half were, but that run had more CPU, so the change was not kept.
The code also shows that a node which hears nothing from the log for 1 s starts its lag again, so a starved node can take itself for a healthy one.

**A capped link.** `builders-capped` with 3 confirmers gave every accepted transaction its outcome, in one run. But blocks came up to 55 s apart while the cap lasted. The builder changed its source of the log
about every 20 s, and took 5 to 12 s for each block of 2 s.
