# Memory at a steady load

- **Topic:** Admission and load

**This is fixed.** The last cause was in [the allocator's threads](#the-creep).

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

## The creep

heaptrack had replaced the allocator, and so hid the cause. This time a sampling profiler sat on top of mimalloc, and a script read mimalloc's pages from the running nodes. This is the same load after about six minutes, in MiB.

| | Resident | In pages that a thread owned | Of that, in use | Threads |
| --- | --- | --- | --- | --- |
| Ledger's leader | 494 | 392 | 28 | About 60 |
| rpc | 473 | 190 | 55 | 45 |
| Log's leader | 140 | 120 | 24 | About 40 |

Three minutes later the rpc node's threads owned 229 MiB, of which 57 were in use.

| Growth | Cause | Bound now |
| --- | --- | --- |
| Resident memory over a flat heap | A thread keeps a page of up to 4 MiB for each size that it has asked for, often cut from memory that is already resident. It looks for empty ones only after 10,000 refills of its lists. | It looks every 250 ms while it takes blocks of 4 KiB or more. |
| The same, many times over | Tokio's idle blocking threads take turns, so a trickle of work kept every one that a burst had started. | One ends after 100 ms without work. The three nodes above have 21 to 27 threads. |
| The ledger's step when the archive returned | In the profile, the leader's heap rose by 133 MiB, of which the tables' cache took 125: 100 for the snapshot, and 25 for the sweep of command IDs. The rest of the step was the allocator's. | Unchanged: 256 MiB |
| The heaps of the log and a builder, by about 1 MiB a minute at first | Write buffers that had yet to be flushed | Unchanged: 40 MiB a table |
| An rpc node's heap, by about 2 MiB a minute at first | Trie nodes, most likely as the gateway's 65,536 slots filled | It was level from minute 6. |

[Performance](../../docs/performance.md#memory-over-time) has the run with both fixes. From minute 6 to minute 15 an rpc node went from 447 to 450 MiB. It then rose by about 30 MiB as it caught up with the archive, and was level again.
No run was long enough to fill a ledger replica's cache.

**A first attempt** had only the first fix. The ledger's leader fell from 560 to 350 MiB, but the log's leader stayed at 160, in the pages of threads that were asleep.

**Tests.** `a_quiet_thread_gives_up_the_pages_of_sizes_that_it_no_longer_uses` in `crates/kestrel/src/allocator.rs`, and `a_trickle_of_blocking_work_does_not_keep_the_threads_of_a_burst` in `crates/net/src/threads.rs`. Each fails without its fix.

**Cost.** None showed. `50k.toml` ran for 30 s, three times on each build in turn, on an idle 32-core machine, which that load overloaded in five of the six runs.
The machine took 2,013 to 2,140 CPU-seconds before, and 1,815 to 2,213 after. The two rpc nodes' peak fell from 9,395 to 7,863 MiB, and the five ledgers' from 2,972 to 2,328, as medians.
At 20 transactions a second, where threads end and start most often, no role took more CPU than before, in one run of each build.

## Seventy minutes

A longer run, on four cores that builds also used, had the archive away from minute 40 to 50. The largest ledger replica grew to 573 MiB by minute 30, had 569 at minute 40 and 592 at minute 50.
Within five minutes of the archive's return it had 725, and 702 at minute 70. The other roles stayed level until that return, and then rose by up to 60 MiB. That step was [the tables' cache](../a-step-in-the-ledgers-memory.md).
