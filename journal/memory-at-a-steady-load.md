# Memory at a steady load

**This is partly fixed.** A builder's memory levels off. An rpc node's heap does too, but its resident memory still creeps up.

**Found by** long runs of the load generator.

**How it showed.** One run of a release build played 1,500 transactions and 3,000 edits a second for 27 minutes, with 20,000 wallets, blocks of 1 s and `--retain 30s`. The archive was away from minute 14 to minute 24.
It had four cores, and two overloaded clusters took turns to share them, which stalled it at times. It was stopped at its memory limit before the ledgers were reconciled. The figures are anonymous memory, in MiB.

| Minute | 5 | 9 | 14 | 19 | 24 | 27 |
| --- | --- | --- | --- | --- | --- | --- |
| Largest ledger replica | 793 | 1,016 | 1,145 | 1,498 | 1,278 | 1,440 |
| Largest log replica | 224 | 284 | 322 | 396 | 354 | 398 |
| Builder | 196 | 247 | 255 | 518 | 354 | 361 |
| Verifier | 89 | 104 | 96 | 208 | 112 | 112 |
| rpc | 638 | 825 | 883 | 1,300 | 1,356 | 1,514 |

**Causes.** No heap was profiled, so these come from the code and from when the figures moved.

- Nodes keep freed memory for ten minutes. The builder and the log fell back at minutes 10 and 20. The verifier, which keeps it for 4 s, stayed flat apart from one stall.
- Each table's write buffer keeps every version of a row until it has 24 to 40 MiB, and a replica's cache takes 256 MiB. [Replicas](a-replicas-memory-grew.md) have their own entry.
- The rpc node's growth is unexplained. The run came before [its blocks' queues and tombstones were counted](overload-on-four-cores.md).

The ledger's leader did not run away while the archive was gone. This load is far below the one at which it once did.

**A second run,** with that count in place, had its four cores almost to itself. It was the same load for 25 minutes, with the archive away from minute 10 to minute 20. It passed, at 0.38 s over the floor.

| Minute | 5 | 10 | 15 | 20 | 25 |
| --- | --- | --- | --- | --- | --- |
| Ledger's leader | 741 | 682 | 1,020 | 1,243 | 1,261 |
| Largest other ledger replica | 476 | 519 | 665 | 660 | 862 |
| Largest log replica | 228 | 264 | 329 | 312 | 381 |
| Builder | 124 | 120 | 166 | 153 | 185 |
| Verifier | 72 | 82 | 75 | 69 | 79 |
| rpc | 552 | 602 | 683 | 701 | 744 |

The rpc node took half as much, so much of the first run's growth may have come from its stalls. But only the verifier was flat. The ledger's leader grew by 56 MiB a minute while the archive was away, and stopped when it returned.

## Rpc nodes and builders

Both now keep freed memory for 30 s. A third run had the same load for 21 minutes, with the archive away from minute 5.5 to 15.5. It passed. Each figure is the peak of the minute before.

| Minute | 3 | 5 | 10 | 15 | 17 | 19 | 21 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| rpc | 421 | 485 | 540 | 553 | 623 | 654 | 633 |
| Builder | 108 | 116 | 133 | 140 | 140 | 135 | 139 |

Their heaps were profiled with heaptrack for six minutes, on the system's allocator and with 500 edits a second.

- An rpc node's heap is almost all its last 128 blocks, with the state that each replaced. Those took 270 MiB after two minutes, against their bound of 512 MiB. In the next 3.5 minutes the heap grew by 5 MiB.
- Its resident memory grew by about 60 MiB in that time. So the creep is memory that the allocator holds, most likely fragmentation. Nothing bounds that.
- The step when the archive returned was not profiled. The node then reads and uploads ten minutes of blocks.
- A builder held 17 MiB that it had allocated in that time: trie nodes, and 4 MiB in the write buffer of its settled IDs.

A run of 28 minutes with 500 edits a second, on busy shared cores, did not level off either. The larger rpc node went from 513 MiB at minute 4 to 732 at minute 26. Its one log replica went from 194 to 406.
