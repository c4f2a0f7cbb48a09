# An overload on four cores collapses the chain

- **Topic:** Admission and load

**The collapse is fixed,** by [a second attempt](#the-second-attempt). An overloaded cluster still finalizes well below its peak.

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

**Cost.** Around an overload, a wallet that sends its nonces out of order, or to several nodes at once, must send some again. After many refusals a node keeps the state of fewer past blocks.

## The second attempt

Release builds had the four cores to themselves. The cluster carried 9,000 a second, and not 12,000. The workload is now `workloads/overload-four-cores.toml`.

| Build | Offered | Sends with no outcome as the overload ended | An rpc node's peak | The wait's p99, from 45 s after it | End |
| --- | --- | --- | --- | --- | --- |
| Before | 30,000 | 2,100,000 | 3.2 GiB | Not reached | Stopped 45 s after the overload, with 1,540,000 open |
| After | 20,000 | About 300,000 | 1.6 GiB | 17.1 s, as when calm | Every check passed |
| After | 30,000 | About 300,000 | 1.6 GiB | 17.1 s | None open. The last check ran out of time, as it did not on a slightly earlier build. |

**Causes and fixes.** The nodes did keep reading the log. Nearly every `in doubt` was a send that had waited 5 s for the signature check that `busy` needs.

1. The checking threads had at most 512 sends each at hand, and the threads that hand them more were busy with resends. They now have 8,192, and a request's sends are turned away together. A commit during a check no longer makes every send in it take a slower path.
2. Sends behind a missing nonce were turned away only while all nodes lagged, which was seldom. The rest filled the queue, and executing them took the CPU. Now they are also turned away for a client whose own sends have just found no room.
3. A resend whose nonce was spent took a worker's turn for its look at the history, and held its whole batch for 5 s. After the first two fixes, 45,000 of these kept both nodes busy for 100 s with no other load. They are now looked up together.
4. A node that is behind could not say `busy` at all. It now has the log search what it has not read.
5. The log's limit on the backlog suits the largest machines. Each rpc node now has its own, from its memory. With the builders paused, 345,000 open transactions took an rpc node from 85 to 917 MiB at the peak, a builder to 722 and a verifier to 487.

**The unexplained `nonce_gap` refusals** were the checker's mistake. In one run's history, all 33,838 that had no refused nonce below them had one that stayed in doubt for 29 s or more after they were sent. The checker now accepts that evidence. It still lists `busy` as unexplained, so that no such run counts as a measure of speed.

**Tests.** `a_client_whose_sends_find_no_room_is_not_taken_behind_a_missing_nonce`, `some_node_settles_a_send_in_doubt_under_overload`, `a_full_backlog_fits_in_the_memory_that_the_manual_gives_an_rpc_node`
and `a_nonce_gap_is_explained_by_a_lower_nonce_that_stayed_in_doubt_for_the_queues_time`. The first and third causes show only as rates, so only the workload covers them.

**A failed attempt.** Giving up on a crowded client's send after 500 ms in the line for `busy` made two answers in five `in doubt`, and cleared the overload no sooner.

**Cost.** A node of 2 GiB now turns sends away after about six minutes of an outage at 1,500 a second.

### What is left

The generator sends again whatever has no answer after 1 s. So the nodes answer most sends twice, with over 40% of the CPU, a fifth of the answers are `in doubt`, and the chain commits 4,300 to 5,200 a second. One run at 15,000 committed only 2,600.

The generator's last check asks for the status of every send that was ever in doubt, 256 at a time, which is under 20,000 a second with the nodes nearly idle. It reports `no rpc node answered` if the drain ends first.
That happened in three of the four runs of the final build: at 30,000 a second, and in two with a drain of 60 or 90 s. It has since been [fixed](the-generators-last-check-ran-out-of-time.md).

[A capped link](narrow-links-carry-abandoned-streams.md) has its own entry.
