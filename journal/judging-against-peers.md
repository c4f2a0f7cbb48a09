# Judging feeds, builders and rpc nodes against their peers

- **Topic:** The log and its followers
- **Summary:** Feeds race their sources, a standby pings the lead, and an rpc node sheds only if no peer keeps up.

**Problem.** Only Raft leaders were compared with their peers. Everything else waited out a fixed time, and the sweeps had run only at 100 transactions a second.
At the reference rate, with five replicas a group on eight cores, the first sweeps cost up to 1.78 s for a slow link and 2.30 s for a capped one, and earlier runs
had turned sends away around a frozen or cut-off machine.

A sweep's report gives only its worst window. What found each cause below was a table of every late block from `--history`, split into the stages that an rpc node
stamps on it, read beside the nodes' merged logs.

## Feeds

A silent source cost 500 ms, and as much again if the next in the list was on the same frozen machine. A source that kept sending, but ever later, was left only if it was a relay.

| Option | Verdict (argued) |
| --- | --- |
| A shorter timeout | Each false alarm throws away a good stream, and distant sites never finish opening one. |
| Read two streams all the time | It doubles the largest traffic in the system. |
| A second stream that carries only positions | It judges best, but costs every idle follower twenty messages a second for each feed. |
| **Leave the silent stream open, and race others against it** | Chosen. A false alarm costs one request, so the wait can be a heartbeat and a half. No attempt is given up for being slow, so distance needs no setting. |

Lag needs no second stream either. The time that a follower spends waiting should equal the progress of the timestamps that it gets. An election delays a few entries
by its whole length, so a lag counts only once it has lasted for 100 ms.

A follower cannot tell whether a lag is its source's, its own or everybody's. So it moves once to find out, and doubles its patience if the trouble comes back. With a slow Raft leader,
every follower does make that one useless move. It cost nothing that showed.

## The lead builder

The stagger grew by 1 ms for each 300 transactions, so that a standby would not repeat the steps of a lead that was merely busy. A dead lead paid the same price: about 1 s at 100,000 a second.
And a lead with a link of up to 150 ms was never replaced, since it extended the list just often enough: 0.93 s at 140 ms.

| Option | Verdict (argued) |
| --- | --- |
| A short, constant stagger | With no legs in the load, nothing is due until the cut, so the stagger comes on top of the log's election. Between distant sites every step is taken twice. |
| Let standbys order proofs and commit at once | Their tables of provers differ for a moment, so proofs are wasted, and Harrowgate examines every block twice. |
| Compare how far each builder has executed | A standby cannot pass the hold list, so it is never ahead. |
| **Ping the lead, and compare with one's own round trip to the provers** | Chosen. It needs no new measurement, and the rule is the one that Raft leaders already had. |

The same sweep then showed no block over 0.45 s for a slow lead builder alone.

## A slow builder took every spare prover

A link of 400 ms makes every call outlast its 750 ms. The builder on it took all its provers for dead, and ordered their proofs again on the idle ones. The real lead then had
no second prover for the next block, and that block's only prover was hit by the next fault: 1.19 s.

An [earlier entry](keeping-track-of-provers.md) ruled out blaming a prover only if another has answered, because a refused connection fails at once. Applying that to timeouts alone has no such problem.

| Try | Result in the simulation |
| --- | --- |
| Ignore one such timeout, and ask again with a longer limit | A builder that was cut off for 3 s came back with half its provers blamed, and ordered a needless copy. |
| Count such a prover as silent, and its block as started | With every prover paused, blocks went on opening as if they were being proved. |
| **Count it as silent, but order no other for its block** | Chosen. |

## Sends turned away

An rpc node that returns from a fault is behind the log, which is also what an overload looks like, so it shed.

| Option | Verdict (argued) |
| --- | --- |
| Allow a longer lag after an absence | It does nothing for a node with a tenth of its CPU. |
| Shed only when commits are late | If rpc nodes are the slowest role, commits are on time while wallets hear of them ever later. |
| Let the generator's wallets retry `busy` elsewhere | That hides the rejection from the measurement, and not from a real wallet. |
| **Ask up to three other rpc nodes, and shed only if none keeps up** | Chosen. Asking peers was ruled out for readiness, where a liar could take nodes out of service. Here it can only restore the old behaviour, or leave shedding to the log. |

## Wallets

Sending a copy after 250 ms, whatever else is happening, would double the load in every election of the log and in every overload. The generator sends one only once a later send has been answered promptly.

## Calls stayed on a slow replica

*Found by reading.* Harrowgate's followers pass calls on, and a caller remembered whoever had answered. A deposed leader on a slow link went on answering, and its slow answers lengthened
the wait for a hedge until none was sent. Replies now name the leader.

## Sites 300 ms apart

The first run had no election and exactly two proofs a block, but the generator gave up on its status queries. A check of Harrowgate's head takes two such round trips, and checks ran one at a time.
So a read waited up to 1.2 s, past its limit of 1 s. A check that is 100 ms old no longer holds up the next. The generator also asked again, for ever, whatever took over a second to answer.

## Readiness

A follower that hears nothing cannot tell whether it is cut off or a group is down. But with two groups it usually can: both are seldom down at once, and a hold list that
grows shows that somebody still reads the log. The reverse has no such evidence that can be trusted, so a node that has lost only Harrowgate still looks ready.

## After an election

The merged logs showed a new leader in office 270 ms before the builder sealed its block. Replies named the leader, but that name was refreshed with the probes, ten times a second. So the first
replies after an election sent their callers back to the dead one, for another hedge's wait. The name now follows the replica's status.

A leader with a round trip of 200 ms stayed for 0.78 s, and by the same rule one of 150 ms would stay for a second. The tolerance went from 80,000 to 50,000 ms². A leader that merely stalls
is still replaced by the timeout first, so this should add no election.

The timeouts themselves were left alone. An election takes 400 to 440 ms, of which 350 are waiting. Cutting that is the only way left to gain much on a lost machine, and
would need its own half hour without a false election.

## When every builder's link is too small

With both builders capped at 10 Mbit/s and nearly twice that offered, the head stood still for 78 s. Each builder changed source over 30 times.

The first guess was that the hedges did it, since each stream that is dropped may have sent its whole window of 8 MiB in vain. So the patience was allowed to grow fourfold up to 32 s, and sources were tried one at a time.
A builder then moved 22 times, and the head still nearly stood. That change was not kept.

The logs point to two other causes. A ping's answer waits behind the feed, for longer than the 3 s after which the connection is closed. And a builder opens no block and orders no proof while it has 10,000
records unread, which here is always. Neither has been tried. The first wants liveness judged by bytes and a window that follows the link's rate; the second a way to tell a replay from a lag.

## Runs

The worst window's p99 above the floor, in seconds, at the reference load on one 8-core machine. Each is one run, in order, and other changes made the cluster cheaper meanwhile.

| Code | Replicas a group | Losses | Links | Disks | CPU and caps |
| --- | --- | --- | --- | --- | --- |
| Only the wallets' second node | 5 | 3.00 | 1.78 | 0.55 | 2.30 |
| Feeds, the lead, shedding | 5 | 0.85 | 1.47 | | 0.97 |
| The same | 3 | 0.55 | 1.19 | | |
| A slow builder keeps its provers | 5 | | 0.75 | 0.22 | |
| The lower tolerance | 5 | 0.63 | | | 0.72 |
| The leader is named at once | 5 | 0.53 | | | |

The sweeps changed too. The 3.00 came when the second rpc node was killed 8 s after the first had restarted, probably before that one was ready; without it the worst was 0.97. From the third row, kills are 20 s apart.
From the fourth, slow faults are 22 s apart instead of 18, because a block that was cut during one fault was committed during the next, and paid for both.
