# The old-disk rule, as built on openraft

- **Topic:** Replication
- **Summary:** A restarted replica counts only after it has rejoined, which survives one bad disk.
- **Overturned by:** [bad-disk-rule](bad-disk-rule.md)

This rule survived one bad disk. [bad-disk-rule.md](bad-disk-rule.md) replaces it and its model, and keeps its way of making openraft obey.

The starting rule: after every start a replica is recovering and its acknowledgements do not count; it rejoins on an
entry appended after its start and committed without it; an election that counts a recovering voter needs 3 of 3 or
4 of 5, each vote requested with the voter's nonce. Building it left one gap and found two holes.

**The gap: how does anything commit after a power cut?** Everyone is recovering, so nothing commits "without" them.

| Option | Verdict |
| --- | --- |
| After a large election, count acknowledgements normally | The obvious reading. By argument, and then in the model, it loses an entry with five: a candidate outside the large quorum still holds a forgotten vote, wins a higher ballot, and overwrites an entry that three had acknowledged. |
| **One quorum test for votes and acknowledgements alike** | Chosen. A majority of rejoined replicas, or 3 of 3 and 4 of 5 of any. It is one function. |

With that, voting never changes a replica's standing; only an entry that carries its nonce does. So vote requests need
no nonce, and it moved to the entry. Without it there, the model loses an entry with three.

**First hole: a forgotten term.** openraft, like Raft, repeats a vote when the same candidate asks again. A leader whose
disk forgot its term can win that term twice and write two entries with one ID, which Raft takes for equal. Found by reading its vote
handler; the model shows it with five. A ballot is now granted once.

**Second hole: several empty disks.** Four emptied replicas of five are a large quorum, and would restart the group from
nothing. So would those waiting for a restored one. Found by argument, while writing the restore procedure. An election
now counts one empty disk at most, and founding takes every member. The cost is that a new group of five does not start
with four. It is a guard, not a proof: a replica that has caught up part of the way no longer looks empty.

## Making openraft obey

| Option | Verdict |
| --- | --- |
| Demote a restarted replica to learner | Argued: two membership changes for each restart, and none can commit after a power cut. |
| Patch its quorum counting | Argued: a fork of the most delicate dependency. |
| Drop a recovering replica's replies | Argued from its source: the leader never finds the matching entry, so never sends more. |
| **Hold a reply back until our quorum test passes** | Chosen. Every majority that openraft then sees is one of ours. |

Its leases and read index still count recovering replicas, so neither is used. A read waits for a log entry, and "in touch"
means that entries keep committing. A read costs a sync, shared with all else in the batch. An idle group costs ten syncs
a second on each replica.

A reply carries the standing from *before* the request was handled. Read afterwards, an acknowledgement given to a deposed
leader while recovering could go out marked as rejoined.

## The model

`rejoin/model.rs` searches every state, with the replica's own decision functions. One disk forgets once, to any prefix of
its log and any earlier vote. Groups start both all rejoined and all recovering. Counts are measured, after removing symmetry.

| Replicas | Ballots | Log length | Further restarts | States, none with a loss | In CI |
| --- | --- | --- | --- | --- | --- |
| 3 | 2 | 2 | 1 | 278,313 | yes |
| 5 | 2 | 1 | 0 | 439,227 | yes |
| 3 | 2 | 3 | 1 | 1,109,579 | |
| 3 | 3 | 2 | 1 | 6,909,721 | |
| 5 | 2 | 2 | 0 | 5,444,370 | |

Within the CI bounds, each of six weaker rules loses an entry: rejoining at the commit index, at the leader's last entry,
after hearing from everyone, or without the nonce; plain majorities of acknowledgements; and a ballot granted twice.
The model leaves out membership changes, compaction, and the code that holds replies back. Process tests cover those.
