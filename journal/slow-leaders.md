# Replacing a leader that is slow

- **Topic:** Replication
- **Summary:** Replicas compare each other, and a majority deserts a slow leader.

**Problem.** A dead leader cost half a second, and a slow one cost as long as it stayed slow. With a round trip of 230 to 380 ms on the leader alone, no write succeeded and no
election followed. With the leader's syncs hung, a backup stopped the group while heartbeats went on. With every sync at 500 ms, the first write after the leader's death took 14 s and 36 s in two tries,
and with syncs of 1.2 s there was no leader in 90 s.

I had taken the first for a gap between two of our timeouts. It is openraft's: a leader refuses writes once a majority's last answers are older than `election_timeout_max`, which was 250 ms.
The same number is the followers' loyalty and the ceiling of their election timer, and it is fixed at the start. No one value suits a rack and three continents.

## Who runs the timer

| Option | Verdict |
| --- | --- |
| Longer fixed timeouts | Every failover pays for the worst network, and the gap only moves. |
| Patch openraft | A fork of the one library whose safety we lean on. |
| **Turn its timer off, make its lease 10 s, and run our own** | Chosen. `trigger().elect` starts a pre-vote. A transfer of leadership to nobody ends a follower's lease and does nothing else, so our own rule can decide who is refused a pre-vote. |

Nothing here reads through a lease, so its length cannot affect safety.

## How a leader goes

| Option | Verdict (argued from openraft's source) |
| --- | --- |
| The leader calls `transfer_leader` | It needs the sick machine to act. Behind a link of 1 s it learns after 2 s, and tells its successor after 3 s. If the transfer fails, it takes no write until its own timer runs out, which is now long. |
| A follower stands with `leadership_transfer_from` set | It syncs its vote before it asks. The leader sends the others another entry meanwhile, and the candidate is refused for its shorter log. |
| Each follower ignores a leader that it finds slow | One follower's bad measurement would stop a group of three with one dead. |
| **Followers publish their opinion, and ignore the leader once a majority agrees** | Chosen. One mechanism covers links, disks and applying. |

The choice also settles the bad-disk rule. Its model lets any message be lost and any replica stand at any time, and that is all that this does. Votes still pass the quorum tracker. Only replicas that vouch
count as opponents, so the majority that deserts can elect without the leader.

## What is measured

Probes do not wait for each other, and an overdue one counts for its age. So a link that has just become slow shows before its first reply, and a dead peer needs no case of its own. A pair's round trip is the worse of its two ends'
figures, because the slow end's arrives late. Syncs and applying are timed from Raft's indexes, with no hook in the store.

A stuck sync of any other file is seen where the process already catches `fsync` for the fault injector. A probe file would have missed a single stuck file, and fjall offers no hook.

## Failover with slow disks

An election was five syncs in a row: the candidate's vote, the voter's, the winner's note that it has won, the follower's same note, and the first entry. The notes promise nothing, since a restarted leader must be elected again
and the ballot is already on disk. They are now written without a sync of their own.

The candidate's sync is invisible to the others, so in the meantime a second would stand and cost a further round. A replica that grants a pre-vote therefore waits for that long, but once only, or a candidate that can never win would hold it up for ever.

With that, the first write after a kill took 2.9 s and 3.1 s. The new leader's first tick was getting ahead of the write, which then waited for two syncs. Without that tick it took 2.6 s, or 3.2 s when, I infer,
two replicas drew nearly the same random timeout. So equals now stand in a fixed order, and chance only spaces out retries. It then took 2.4 s and 2.5 s.

## What went wrong on the way

- A replica's time to stay ready followed the measured time to a majority. To a leader that is cut off, that time grows, so it went on calling itself leader for 16 s. The allowance is now fixed when an entry is applied.
- At first any moment without an excess cleared its sum. In the simulation one late reply from the rival did that often enough to keep a leader on a 150 ms round trip for 3.2 s. The sum now fades.

The simulation leaves out logs, so it does not show a candidate being refused for a short one. The process tests do.

## The sweep

Each sweep was played twice, on a machine with a load average of 150 to 320 on 32 cores. No promise was broken and nobody was turned away. The times are no figures, since the phase with no fault
had a p99 of 2.4 s in one run and 11.4 s in the next, over a floor of 2 s. They still have to be taken on a quiet machine.

The logs of the first pair do show the policy. A leader stayed with a link of 20 ms or syncs of 150 ms, and went with a link of 60 ms or more, syncs of 500 ms or more, stuck syncs, or a tenth of a CPU.
The four groups had no other election, except eight in the minute when the load average neared 290.

Probing and timing cost an idle replica about 2% of a core: 4.4% became 6.6% for the log, and 6.2% became 8.0% for the ledger, in two devnets side by side.
