# Calls that can freeze part of a node

- **Topic:** Replication
- **Summary:** Blocking calls stay off a replica's main threads, and heartbeats replace a leader that is partly frozen.

**The problem.** A replica talks to its group on a thread of its own. So a call that blocks any other thread leaves it leading while part of its work has stopped, as [a write to standard error did](output-that-nobody-reads.md).

**The search.** The crates that run in a node were searched for printing, exits, name lookups, child processes, `block_on`, blocking channels, sleeps, joins and uses of the pool for blocking work, and the replicas' long-lived tasks were listed.
File access was judged by module, and not call by call. The insides of libraries were not read.

| Call | Can it freeze a leader unnoticed? | What handles it |
| --- | --- | --- |
| Logging, a panic's message, the last error | It could. | The queue. No node code prints or exits in any other way. |
| Handling SIGTERM on the main runtime | It could be ignored. | A thread of its own. |
| Reading `topology.json` each second, on a runtime's thread | It could, on a hung mount. A ledger has only two such threads. | A thread of its own. |
| Looking up a peer's name | It could. Each dial that gave up left a lookup on the pool that applies entries. | One lookup for each address, on a thread of its own. |
| Syncs, and writes to the Raft log and to small files | No | They are timed. After 5 s the node is `stuck_disk`, and is replaced. |
| Reads of the tables while an entry applies | No | Replicas compare how long they take to apply, and desert a slow leader. |
| Waiting for the state's lock | No | After a short wait the worker hands its other tasks on. |
| An archive on a hung mount, or a lookup of its name | It stops archiving, and nothing else. | Replicas call the archive on a runtime apart, with a time limit, and report the failure. |
| Reads of old records for the archive or the scrub | They hold up only the task that asked. | They run on the pool. Such a task sleeps and is not blocked, so only [a check of the archive's progress](../docs/recovery.md#while-the-chain-runs) can show it. |
| Sending a backup, a copy or a snapshot to a slow reader | No | Each holds one thread of the pool. |
| The `clock` file and the mark | No | The first is written on the pool, and the second is in memory. |

**A net under the list.** No search proves that nothing is left, or that nothing will be added. So a replica's main task and its supervising task each note the time twice a second. If either has not for 5 s, the node is `frozen`:
it fails `/ready`, and tells its group that it is stuck, as it does for a disk. Exiting instead was rejected, since a paused or starved machine looks the same, and an overload could then restart a whole group.

**What the net misses.** It sees a blocked thread, and not a task that awaits something which never comes. For archiving, where that would lose data, the remedy is to judge the result and not the cause.

**Tests.** `a_leader_whose_main_tasks_are_blocked_is_replaced_although_it_still_answers_its_group` and `dials_that_give_up_share_one_lookup_and_a_later_dial_asks_again`.
