# A table of provers' jobs

- **Topic:** Builders and provers
- **Summary:** Provers lease jobs from one table in the memory of the log's leader, and builders no longer schedule them.

## The problem

Each builder kept its own picture of every prover, from the log and from its own calls, and ordered proofs by it. Nothing decided between two builders. That left three faults, which six attempts had not ended:

- After an outage, [two builders had one block proved twice](bugs/honest-builders-proved-a-backlog-twice.md) while later blocks had no prover.
- A standby [took its own timeouts for distance](bugs/a-standby-took-its-timeouts-for-distance.md), and took over late.
- When [all provers were slow](slow-proofs.md), a builder gave every block a further prover, which the later blocks needed.

## Where the table lives

[The first plan](formats-for-amendments-mandates-and-jobs.md#the-table-of-provers-jobs) made it replicated state of the log, with a Raft command for each post, lease and renewal. We did not build that, for three reasons.

| Replicated state | The leader's memory |
| --- | --- |
| A job starts only after a commit, which is one more round trip between sites on every payment. | It starts after one message to the leader and one to the prover. |
| Twenty provers renew 80 times a second, each a synced write on every replica. | No write |
| New commands wait for protocol version 4. A chain that comes from 0.3.0 must commit before that, so the old scheduler would have had to stay. | No stored format, so it works under any version |

The price is that an election loses the table. So every heartbeat carries all that its sender knows, as chunk servers tell a new GFS master what they hold. Builders also repeat which blocks had a prover, and only those wait, for 1 s, for their provers to call.
Two leaders can overlap for a moment, and may then start a block twice. That costs a prover's time, and no promise rests on it.

Only the lead was to post. We let every builder post, since a lease counts for all who want its blocks. Proving then has no failover at all.
A held call would have let idle provers wait at the leader, but a call to a group probes the other replicas while it is open. So the leader pushes each job, and the reply to the next renewal repeats it. An assignment names the prover's serial number, so a late copy does nothing.

## The comparison

Both ran in the simulation, with 2 s blocks, 15 s proofs, three builders and 20 provers. A hop takes 20 ms. Each figure is the longest wait of a payment, in seconds, and the floor is 17. The old design is in commit `f2351298`.

| Case | Builders schedule | The table |
| --- | --- | --- |
| No fault | 17.14 | 17.14 |
| The lead dies | 17.34 | 17.14 |
| The lead cannot reach provers or the table: at first; later | 17.44; 17.44 | 17.44; 17.14 |
| The log has no leader for 0.5 s, over a cut | 17.54 | 17.54 |
| The same, starting just after a cut | **17.14** | **17.64** |
| The lead, the log's leader and a third of the provers die | 17.54 | 17.54 |
| The log is away for 10 s | 27.04 | 27.04 |
| Every builder and prover is 80 ms from everything | 17.42 | 17.42 |
| Four provers | 25.6 | 21.6 |
| Every prover is dead for 20 s | 51.8 | 51.0 |
| Proofs take 30 s: at first; later | 44.2; 36.4 | 32.1; 32.1 |
| Proofs take 75 s: at first; later | 134; 126 | 105; 87.5 |
| Proofs started for each block in that run | 2.5 | 1.1 |
| Six provers take 75 s: at first; later | **36.2**; 34.2 | **48.2**; 17.14 |

With 5.5 s proofs and a floor of 6.5 s, a hostile builder asked for false blocks at every free prover. The two designs have different calls, so these attacks are alike but not the same.

| Provers | Builders schedule | The table |
| --- | --- | --- |
| 1 | 17.6 | 17.7 |
| 4 | 17.0 | 12.1 |
| 14 | 17.1 | 11.8 |

The table loses in two rows. No job starts during an election, which matters if the election begins in the few tens of milliseconds between a cut and its post. An election over a cut delays the block in both designs.
In the other row, a block probably met three slow provers in turn before any was known to be slow. Afterwards the table kept clear of them, and the builders did not.

**We kept the table.** The tests of both open bugs pass with only their `#[should_panic]` removed. It is not less code, as had been estimated: about 1,100 lines left the builder, and about as many came to the log and the builder together.

## What each rule for slow provers gains

Each row adds one rule to the row above.

| | 30 s proofs, at first | 75 s, at first | 75 s, later | Four provers |
| --- | --- | --- | --- | --- |
| Builders schedule | 44.2 | 134 | 126 | 25.6 |
| Overdue is judged against the provers' median, and starts are spread over 3/4 of a proof | 44.2 | 134 | 98.4 | 23.5 |
| Starts are spread over 9/10 | 44.2 | 134 | 90.3 | 21.6 |
| A block with no prover takes one from a job that has two | 32.1 | 105 | 87.5 | 21.6 |

We had blamed the hedges. But bunching matters too: twenty provers that each take the next block are all busy after 40 s, and then none comes free for 35 s.

## On real processes

`kestrel bench` played `workloads/faults/proofs-slow-2x.toml` and `proofs-slow-5x.toml`, with 1,500 transactions and 3,000 edits a second. The cluster had 20 provers, two builders, one participant and one node of each other role.
In the first three columns, two such clusters shared four cores of a very busy machine, at times with tests, and edits queued for up to a minute and a half. The last had those cores without them. Throughout, the table's build was an optimised debug one. Each ran once, so differences of a second or two mean little.

| | Twice as slow, builders schedule | Twice, the table | Five times, spread by the quickest | Five times, as built |
| --- | --- | --- | --- | --- |
| One slow proof and an interval | 32 s | 32 s | 77 s | 77 s |
| Median wait | 31.0 s | 31.0 s | 85 s | 77.4 s |
| Worst window's p99 | 36.5 s | 34.4 s | 203 s | 137 s |
| Longest without a commit | 4.3 s | 4.2 s | 125 s | 75.5 s |
| Blocks discarded | 0 | 0 | 91 | 30 |
| Proofs a block | 2.2 | 1.9 | 1.6 | 1.4 |
| Refused | 0.1% | 0.1% | 2.0% | 0.4% |
| Edits that waited, and those past their `closesBy` | Not checked | 1,152; none | 10,182; none | 9,164; none |

Nobody was turned away. [The old design at five times](slow-proofs.md#on-real-processes), on another machine, had a median of 115 s, discarded 102 blocks, made 3.0 proofs a block and refused 2.6%.
One lapse remains, since the edits that wait when the slowdown begins have been promised 60 s.

## What failed

- **Spreading by the median.** After every prover had been paused for two minutes, the median was two minutes, and blocks waited beside idle provers.
- **Spreading by the quickest prover.** It passed in the simulation, and the tables above used it. On real processes, holds still lapsed twice. A lapse stops young jobs, whose provers then look quick, so all twenty were probably taken again within half a minute.
  The gap now follows the last proof to finish, or any that has run longer since. The simulated waits moved by about a second at most, and the scenario with revocations has one lapse, where the old design had two.
- **Taking a copy only if no prover would be free by the next cut.** It changed nothing. As a slowdown begins, some job is always just about due.
- **A second prover for a hedge.** It left the 48.2 s as it was, and made the 105 s into 108.
- **The median of the round trips to the table,** by argument: up to four calls can wait for the same election. It is now the shortest of five.
- **Stopping every job that nobody had posted, 1 s after an election.** If the builders were restarting just then, that threw away every proof in flight. A new leader now leaves such jobs alone for a minute.
- **Planning after every renewal,** by argument. The work grew with the square of the number of provers. A renewal with no news now causes one look in 20 ms at most. The leader still answers four calls a second for each prover.

## Three ways to stop the chain

A model that tested the finished table found the first two.

| Fault | Cause | Remedy | Longest standstill, with 2 s proofs |
| --- | --- | --- | --- |
| The leader cannot call a prover, whose renewals come by way of another replica. | The reply to a renewal was made before the table looked for work. The job then lapsed 150 ms later, and the next renewal comes after 250. | The table looks first, and always if that prover had lapsed. | 11 to 19 s, and now 3 |
| Most provers renew their leases and hardly advance. | The median counts unfinished jobs, so the limit for being overdue receded twice as fast as they aged. | The oldest block is judged by the pace of the quickest free prover. | No end, and now 9 s with five of eight stuck |
| Every prover misses a new key. | Each was distrusted for 60 s. Only a sole prover had been excepted. | All are trusted again once no block has had a prover for 2 s. | Simulated only |

Judging every block by the quickest prover would bring back the hedges that the median had ended. Excepting "all provers are distrusted" would fail as soon as one in the topology was dead.
The price of the third rule is that a prover which only makes garbage is tried again and again, while nobody else works.
