# A leader that names itself

- **Topic:** Links and followers

**The problem.** When the sweeps of faults were repeated for release 0.4.0, `sweep-disks.toml` cost 1.78 s, where release 0.2.0 had 0.22 s. The worst window began just after both leaders' syncs had gone to 2 s.
Sends were still accepted within 130 ms, so the elections were not to blame.

**Finding it.** I played that fault six times in one run, with a phase for each, so that the report gave the stages of each phase's slow payment. In three of them "proved" took 18.2, 17.0 and 16.0 s, for a proof of 15 s.
The nodes' logs showed that the log had a new leader within half a second. But nearly every prover then failed `/ready`, and they all recovered 4 s later, at the moment when the old leader learnt who had replaced it.

A deposed leader stops leading within a second, when no entry commits. Raft records the new leader only after its syncs, though, so until then the replica's status says both that it does not lead and that the leader is itself.
The table of jobs passed that on as `NotLeader`, with a hint. A caller always follows a hint before it tries the other replicas in turn, so it asked the same replica again and again.
Writes were spared, because they get `NoQuorum` there. The table of jobs is newer than the last run of this sweep.

**A wrong guess.** I first suspected the shared disk, or a verifier's checkpoint. A short run with 3 s proofs could not tell: on an overloaded machine it gave +1.89 s, and release 0.3.0 gave +2.49 s. The stages settled it, and the totals did not.

| Option | Verdict |
| --- | --- |
| The table of jobs answers `NoQuorum`, as writes do | It mends one handler, and the next could make the same mistake. |
| A caller never follows a hint to a replica that it has tried | In an election, the winner has often been tried just before it won. Each failover would wait for a round of the replicas. |
| A caller ignores a hint that names the replica which gave it | Chosen. Such a hint is never of use. |

**What it gained.** In the same run, the slow payments' proofs then took 15.4 s at most. That machine had a load average of over 250, so its totals say little: +3.96 s before, and +2.59 s after.
The whole sweep then [cost 0.24 s](../figures-of-release-0-4.md#faults). The fault had shown in only half of its tries, and a sweep has one, so the stages are the better evidence.

**What is left.** The old leader serves its own table until it stops leading, which is up to a second after the election. A block that is sealed then may wait that long for a prover.
