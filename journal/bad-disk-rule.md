# Surviving two bad disks of five

- **Topic:** Replication
- **Summary:** A quorum is a majority that vouches for its disks, or else every voter.

This replaces the rule in [old-disk-rule.md](old-disk-rule.md), which survived one.

## The problem

Five replicas are sold as surviving any two failures, and two bad disks lost finalized blocks. Pause two replicas so that they lag, wipe two others, and
cut the leader off once their refill has begun. The laggards and the half-refilled are four of five, which was a quorum, and none of them has the last entries. On a
running cluster the head went from 83 to 78. Two old disks did the same. The replica with the true history then came back, reported ready and served a fork.

The old rule was also too strict elsewhere. With two of five dead, restarting a third *process* halted a group that had three good disks.

## The rule

| Option | Verdict |
| --- | --- |
| Keep four of five, and detect half-refilled disks as well as empty ones | An old disk looks like any other. The model loses an entry after 0.7 million states. |
| Elect by every voter, but commit by four of five | Loses an entry, after 0.5 million. |
| A majority that vouches, or every voter | The obvious fix, and **wrong**: a loss after 1.6 million. Answers gather over time, and disks can go bad in turn between them, so more than two answers can be untrue although no more than two disks ever were bad at once. |
| The same, and a roll call that asks only "same process?" | Loses an entry: the process may have voted again meanwhile. |
| A roll call that compares the ballot, but not openraft's `committed` flag | Safe for fixed groups as far as it was searched, but loses an entry while the membership changes. |
| A roll call only before commits, or only of those that do not vouch | Both lose an entry. The second needs a change of membership. |
| **A majority that vouches, or every voter and a roll call of process and whole vote** | Chosen. It proves one moment at which all the answers stood. |

The price: a power cut after which one machine stays dead now halts, where four of five used to go on. No safe rule avoids that. The dead
replica and two rebooted ones may have committed an entry alone, and those two may have old disks. [An operator's command](going-on-after-a-halt.md) covers it.

An election is also refused if a majority *knows* that it has lost data. The safety argument does not need that, and without it three wiped disks and two laggards would
go on in silence. Commits are exempt, since a leader that kept running has lost nothing.

## The mark

A restarted process cannot trust its disk, but it can trust memory that the disk cannot roll back.

| Option | Verdict |
| --- | --- |
| A counter on a second disk, or in a TPM | Argued: another sync on every entry, and whole machines are restored together. |
| Ask the peers what this replica acknowledged | Argued: those that know may be the dead ones, which is the case to be solved. |
| A mapped file on tmpfs | It needs `unsafe`, to save a system call beside a sync of 400 µs. |
| **A positional write to a file on tmpfs** | Chosen. It took 1.05 µs, as the mean of a million writes in a test build on a busy 32-core machine. |

The model loses an entry under each of seven careless marks. Building it turned up three more things, all by argument:

- A follower can apply the entry on which it rejoins before it has synced that entry. A mark of only what was synced would then let a disk without that entry vouch. So the mark includes it.
- A replica can leave a mark behind, with another data folder or on another host, and return to it. See [incarnations](#incarnations).
- A mark that the disk fails is worth keeping, voided. It tells the replica that it has lost data and how much, which the halt above and the operator's command both use. The replica also takes its vote back from it.

Vouching and serving are separate. A marked replica counts at once, but answers clients only after it has applied an entry with its boot ID, as before.

## Incarnations

A replica that runs on a second host and returns finds a mark that matches its old disk. On real processes, with one of three doing so, the group elected a leader
that lacked 200 acknowledged commands.

| Option | Verdict |
| --- | --- |
| A start deletes the member's other marks | The first fix. It cannot reach another host. It also made two copies of one deployment on a machine delete each other's marks, which failed a test. |
| Marks expire after an hour, and the manual says to delete the old folder | The second. It rests a promise on a clock and on care. |
| Put the host's ID in the mark | The mark is on the right host. It is the time in between that it cannot know of. |
| The entry on which a replica rejoins names its mark, by an ID that the mark keeps for good | Argued: a deposed leader could name the stale mark again in an entry of its own, and count it at once. |
| **That entry names the process, and only a mark written after it has committed carries that name** | Chosen. |

It first seemed that two movers of five defeat any such rule, since with one laggard they are a majority in which nobody need know of either move. But the first to move
rejoined on an entry that a vouching majority of the *others* had synced. If the second mover was among them, the disk that it left behind has that entry. So some member of
any vouching majority holds the earliest such entry, and the candidate's log is at least as new. The candidate cannot know that the entry is committed, so uncommitted ones count too.

The model has replicas move between two hosts at any moment. With three replicas it finds no loss. It finds one if incarnations are ignored.

### A majority that moves

With five replicas, one ballot and two entries, the model found a loss after 56 million states. The argument above assumes that the first rejoining entry was committed by a
majority that vouches. If three move at once it is committed by every voter, and the disks that those three left hold none of it. The shortest trace:

1. A, B and C move. A wins a ballot with every vote, and commits an entry.
2. B returns to its old disk and mark. A commits a second entry with D and E, and returns too. Two disks are bad.
3. A stands for the same ballot, which it has forgotten, and B grants it. A's log names no later incarnation, so both marks count.
4. A delayed append brings B the second entry, on which it rejoins. One disk is bad.
5. C returns, and grants the ballot. A has three vouched votes and none of the entries, although no more than two disks were ever bad.

So it is within the promise. The wrong guess was that a vouched answer stays good. That holds for a replica that has rejoined, whose answer was true when given. A mark's answer may be
untrue, like an unproven one, and such answers can gather over time.

| Option | Verdict |
| --- | --- |
| Tell operators to move one replica at a time | It rests a promise on care. |
| A mark never counts toward a majority | Argued: a lost site plus one process restart would halt again. |
| A roll call only if the whole majority rests on marks | Argued, and not searched: openraft may be shown an answer at once only if any majority of such answers is safe, so marked answers have to be held back either way. It would save one round trip. |
| **A roll call whenever the majority needs a replica that vouches only by its mark** | Chosen. In the trace, B no longer has A's vote when it is asked. |

The roll call proves a moment at which all three answers stood, so one of them is from a good disk. If every voter committed the first rejoining entry, that disk has it, and
otherwise the argument above holds. It costs a round trip in each election and commit until the restarted replicas have rejoined, and only if the others are no majority.

Building it changed the roll call itself. It used to need every replica that it asked, which was right when the quorum was every voter. Now four may have answered where three are enough,
and a follower sends no further answer while one is held. So one that died after answering could have held up the rest. The roll call now asks all that answered, and ends as soon as those that
confirm are a quorum. Reads have no roll call, so they count only replicas that have rejoined, and otherwise commit an empty entry.

The model treats a marked answer as needing the roll call only if its disk is in fact bad. That lets more through than the rule does, and adds few states.

| Group | Ballots | Entries | Bad disks | States |
| --- | --- | --- | --- | --- |
| 5, without this roll call | 1 | 2 | those left behind | A loss after 11.7 million |
| 5 | 1 | 2 | those left behind | No loss in 14,636,678 |
| 5 | 1 | 2 | those, and empty ones | No loss in 75,407,313 |
| 5 | 2 | 1 | those left behind | No loss in 69,562,580 |
| 3 | 2 | 2 | those, and empty ones | No loss in 5,130,406 |
| 3 | 2 | 3 | those, and empty ones | No loss in 50,982,607 |

Three that are back on their old disks *at the same time* are beyond the promise, and no rule can refuse them. What they hold and hear is exactly what three restarted processes would, had nobody
moved and the other two died, and that group must go on.

## On openraft 0.10.2

It needs no patch. Answers are still held back from it, and these facts in its source are relied on:

- It syncs a vote before it sends a request or a reply, and answers an append only after the log's callback. So a mark written in those two places precedes every answer.
- It commits only its own leader's entries by counting, so acknowledgements of inherited entries need no holding.
- A follower's progress, once shown, stays until a conflict resets it. That is the model's "a vouched answer stays good".
- A vote's `committed` flag, the news that its ballot has won, is written without a sync of its own, which saves one in each election. If it is lost,
  three things that read it at a start change. `Engine::startup` renews no lease, and no read here uses one. A former leader
  is not restored, which is off anyway. And `update_vote` would grant that ballot again, which rule 4 forbids. openraft also takes a saved vote to mean that every earlier write is synced
  (`run_save_vote`). That holds, since the ballot itself was synced after them, and nothing is appended between a ballot and its flag. A unit test pins that order.
- A leader's own sync cannot be held back. So nothing is shown early unless the leader has rejoined too.

The tracker used to get the membership from a status loop, up to 10 ms late. Now one task copies the answers and *then* reads openraft's effective membership and vote, so the
membership is never older than an entry that the answers cover. That task sleeps while everybody has rejoined.

## Evidence

openraft takes any entry at or below its commit index to be the one that it has, which is how the true replica came to serve a fork. Each append and heartbeat is now compared with the last
entry known to be committed: along one log, ballots never fall. A deposed leader's uncommitted entries are no evidence, so they count only from a leader at or above the replica's own vote. Comparing with
the committed entry's ballot, the first idea, gives false alarms when a later leader committed that entry.

That misses a replica which returns after the leader has dropped the log around the fork, and is given a copy of the tables. So the tables now carry the first entry of each of the last 128 leaders.
Still unseen is a fork in which one candidate won the same term in both histories, which takes three old disks and three reboots.

An alarm must end every connection, and roles have threads and runtimes of their own. Closing each would be a list that goes stale, and exiting would leave nobody to show the alarm. So the process stores the alarm and
executes itself again, and a start with an alarm opens only the ops port.

## The model

`crates/raft-rules/src/rejoin/model` calls the replica's own functions for the quorum, the roll call, ballots, rejoining and the mark. Restarts and bad disks are unlimited, with f bad at a time. *Lean* searches make every start one on an empty disk,
since delayed appends refill it to any older log and a start that keeps its disk only weakens answers. Both are arguments, and the *full* searches make neither, and add marks. Counts are after removing symmetry.

| Group | Ballots | Entries | Kind | States, none with a loss | In CI |
| --- | --- | --- | --- | --- | --- |
| 5 | 2 | 2 | lean | 1,032,411 | yes |
| 3 | 3 | 3 | lean | 673,726 | yes |
| 3 | 2 | 2 | full | 512,613 | yes |
| 3, replacing one | 2 | 2 | lean | 1,354,014 | yes |
| 3, growing to 5 | 1 | 3 | lean | 812,575 | yes |
| 3 | 2 | 3 | full | 3,117,328 | |
| 3 | 3 | 2 | full | 5,106,875 | |
| 5 | 2 | 1 | full | 6,264,661 | |
| 5 | 2 | 4 | lean | 29,522,030 | |
| 5 | 3 | 2 | lean | 52,627,980 | |
| 3, replacing one | 2 | 3 | lean | 11,869,461 | |
| 3, growing to 5 | 2 | 2 | lean | 8,813,793 | |
| 5, replacing one | 1 | 3 | lean | 20,332,450 | |

Each of 24 weaker rules loses an entry, 20 of them within CI's searches, which take 50 s of CPU in all. One of the others concerns growth: a group that grows from three to five survives two bad disks only once all three old voters have
acknowledged the new membership while vouching, not when it commits.

The model leaves out bootstrapping, an operator's recovery, compaction, a second change of membership, and the code that holds answers back. Process tests cover those, apart from the second change. Their negative results wait for a counter of answers
that found no quorum, where they used to sleep.
