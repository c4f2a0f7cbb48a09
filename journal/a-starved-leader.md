# A leader with a tenth of the CPU

- **Topic:** Replication
- **Summary:** A replica that is kept from running again and again reports those stops, so such a leader is replaced.

**Problem.** Once [the gate bore an election](a-backlog-after-an-election.md), one of nine faults still turned sends away at 62,000 a second. The log's leader ran for a tenth of every 100 ms, for 4 s, and was never replaced. Accepting took 3.2 s, and 404,386 sends were shed in that phase and the next.
The ledger's leader was replaced under the same fault, at a cost of 0.7 s.

Reading the policy gave two causes, which were not measured apart:

- A probe needs almost no CPU, so it waits for part of one stop, which is mostly within the margin of 40 ms. The log's leader spends its time on signatures, ahead of Raft, where nothing was timed. The ledger's spends it on applying, which was.
- A starved process reads large requests slowly, which looks like a full link. Its round trips are then excused until a trial has shown a quicker one.

At 1,000 a second neither leader was replaced, and that cost at most 0.25 s.

## Options

| Option | Verdict |
| --- | --- |
| Time the log's signature checks | Argued. The queue also stands in the sockets and at the rpc nodes. Only the leader has such a time, so any overload would count against it. |
| Let callers report their latency | Argued. It needs a new message, and replicas would have to trust rpc nodes with elections. |
| Count all the lateness of a replica's timer | Argued. On a busy machine every replica is a few ms late at random, and the best of four rivals would always seem quicker. |
| **Count only stops of 35 ms or more that come in four of five spans of 100 ms** | Chosen. Time in which the thread worked is left out, so a large entry is no stop. Every replica measures it alike, so equally starved ones hold no election. |

The figure travels in the time to apply, so the format is unchanged, and a follower of release 0.5.0 judges a newer leader by it too.

## What it gains

A group of three whose leader was stopped for 65 ms of every 100 had another within 3 s of the test's start, in three runs of three. Without the change it had none after 90 s, in three of three.
On four cores of a machine with a load average of about 55, a test build played 3,000 a second for 50 s, and the log's leader was slowed near the end. That was the only election in either group, and the worst 10 s were 0.35 s over the floor.

Release 0.5.0 and `d59e28cf` then alternated on one 32-core AMD EPYC without AVX-512, under one generator, at 62,000 a second. They played the slowed log leader of `leaders-at-a-peak.toml`, and the newer build also the slowed lead builder after it.
That build has the gate's allowance, notices and cheaper execution too, so these figures are not this change's alone. No run broke P1 to P8.

| Build | Slowed | Worst 10 s over the floor | Turned away, of 744,000 | Elections in the log |
| --- | --- | --- | --- | --- |
| 0.5.0 | The log's leader | +0.78; +0.82; +0.78 s | 71,905; 43,101; 60,432 | 0; 1; 0 |
| `d59e28cf` | The log's leader | +0.70; +0.30; +0.20 s | 0; 0; 0 | 1; 1; 1 |
| `d59e28cf` | The lead builder | +0.75; +0.51; +0.23 s | 0; 0; 0 | |

The rate is 80% of the highest of release 0.5.0. The newer build's own highest rate was not measured, and no run played all nine faults.
