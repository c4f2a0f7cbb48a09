# An election just after a snapshot left a hole in the ledger's entries

- **Topic:** The archive and history

**Found by** a model that ran `leaving_version_1` on a host that stalls. It failed 4 of 34 runs.

**How it showed.** After a later restore, `reopen` refused with "some entries since the restored state are gone". The one archive that we kept had pieces for entries 307 to 320 and from 322 on, and a snapshot at 321.

**Cause.** A snapshot is taken a little after the last piece. A leader that began just then found no piece past the snapshot, and went on from the snapshot. That is enough to restore the newest state, but a review reads every entry since the restored one.
[An earlier fix](an-election-left-a-hole-after-the-first-snapshot.md) closed the same hole for a snapshot that the new leader could not yet see. Our first guess was a manifest that had recorded a start of 0, and the archive's listing ruled that out.

**Fix.** Such a leader goes on from the end of the pieces, if its Raft log still has that entry.

**Test.** `no_gap_follows_a_snapshot_that_is_past_the_last_piece_at_an_election`, which failed without the fix.

**Cost.** One more listing when a leader begins just after a snapshot. A hole that an archive already has stays.
