# Why answers were slower than in 0.1.0

- **Topic:** Replication
- **Summary:** Answers were slower than in 0.1.0 because Raft's connections had moved off its thread.

**Problem.** At the reference load, the p99 of accepting a send or answering an edit was about four times that of 0.1.0 on a contended host, and the ledger used 37 to 70% more CPU.
Nobody had profiled it. We had six suspects: a send's wait for its node's feed, checks of the head as Raft entries, the hold list's entries and feeds, health probes, the admission layer, and edits that wait for the builder.

**Method.** A profile by symbol said little, since nearly all of the difference was the kernel switching threads. What worked was each thread's CPU and count of switches, from `schedstat`, added up by role and thread name.
The runs had the reference rates with 3 confirmers, 3 s proofs and 50,000 allocations, for 20 s. This pair had five replicas, on a 32-core machine at a load average of 24.

| The ledger's threads | 0.1.0: cores; switches a second | Then |
| --- | --- | --- |
| The main pool | 0.13; 4,200 | 0.93; 19,800 |
| The group's thread | 0.69; 7,500 | 0.92; 10,800 |
| Banks' requests | 0.52; 7,000 | 0.61; 10,700 |

So the cost was in a pool that should be nearly idle. The rest ran with three replicas on an 8-core virtual machine, where waking a thread costs even more.

| Step | The ledger's main pool, cores | Edit, p50 in ms | Accept, p50 in ms |
| --- | --- | --- | --- |
| 0.1.0, in four runs | 0.11 to 0.13 | 6.8 to 11.3 | 6.0 to 10.4 |
| [Sends wait for no feed](repeats-named-by-the-log.md) | 0.58 | 16.5 | 12.4 |
| Builders get the sources every 10 ms or 32 changes, and small updates are made without a second thread | 0.53 | 16.1 | 11.7 |
| Connections within a group stay on its thread, reads write no entry, and an idle node checks a few sends in place | 0.21 | 7.3, 8.8 | 5.9, 7.5 |

**The wrong guess** was the feeds. A count of their messages seemed to explain the switches, and removing most of them gained a tenth. What gave the cause away was that on this machine the group's thread did
*less* than in 0.1.0. A connection lives on the runtime that first dials it. A replica now asks the others for their identity before Raft starts, from the main pool, and Raft then reused those connections.
So every append and every forwarded write passed between threads twice more. A comment said that Raft's connections stay where they are started, and nothing enforced it. Now the transport chooses the thread by the
peer's role, and a test blocks every other thread. The three changes in the last row were not timed apart.

**Where it ended.** Four more alternated pairs, on a host that had become busier:

| | 0.1.0 | Afterwards |
| --- | --- | --- |
| Accept, p99 in ms | 31, 37, 27, 28 | 29, 54, 28, 33 |
| Edit, p99 in ms | 35, 52, 28, 34 | 42, 71, 50, 46 |
| The ledger's CPU, in s | 44, 46, 43, 45 | 52, 51, 50, 50 |

Accepts are nearly level. The ledger still costs 10 to 18% more, most of it in the main pool (0.25 of a core against 0.13), and edits have a longer tail. It now also serves 100 checks of the head and 60 extensions of the hold list a second, and feeds the builders' copies.

| Not chosen | Why (argued) |
| --- | --- |
| Extensions of the hold list as routine commands | Followers hear of a routine commit only with the next entry, so a quiet ledger would delay `refusing` by up to a tick. |
| A fixed pace for the sources | Wrong predictions grow with the changes that a builder lacks, so at 48,000 edits a second it needs every entry. |
| Wider spacing of Raft entries | It saves the most CPU, but by making every answer slower. |

**Two other misses were the host's.** On the 8-core machine, the payout example's p99 was 17.15 s where 18.47 s had been seen, with no change to the example or to the back-off. Behind 10,000 dependent bad legs, the worst window was
17.33 and 17.38 s in two runs with 3 confirmers, where 18.52 s had been seen. The first run's opening phase, which has no burst, had 17.53 s. So deferral was not the cause.
