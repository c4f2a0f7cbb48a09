# An election left a hole after a history's first snapshot

- **Topic:** The archive and history

**Found by** a model that ran the tests on a host that stalls. It failed `leaving_version_1` in 2 of 7 runs, whose logs showed first snapshots at entries 342 and 348, and at 332 and 333.

**How it showed.** After a later restore, `reopen` refused with "some entries since the restored state are gone".

**Cause.** A leader that found no snapshot began its pieces at its own last entry. Its predecessor's first snapshot was still on its way, and landed a few entries earlier. The review starts from the oldest snapshot, and found the gap.

**Fix.** A leader that finds no snapshot goes on from the last piece. If there is none, it takes the earliest start under `ledger/starts/`, or notes its own there. It stores nothing until it has confirmed that it still leads, so every later leader sees that note.

| Other option | Why not |
| --- | --- |
| Fill the hole when a leader notices an older snapshot. | The snapshot can land at any time, and a restore can come before anybody notices. |
| Start at the Raft log's first entry. | That may be of the history before, and the pieces' times say when a history began. |
| Let the first piece be the note. | A piece that lands late leaves the same gap. |
| Put the start in the manifest's first head. | Its format is frozen, and its hash covers all its bytes. |

**Test.** `no_gap_follows_a_first_snapshot_that_lands_after_an_election`.

**Cost.** One listing and one small object for each history. Earlier releases ignore that object, and an archive without it opens as before.
