# A hole in the file of votes kept a group down after a power cut

- **Topic:** Replicas, disks and clocks

**Found by** a model that read [the fix for holes in the Raft log](a-write-that-lost-its-middle.md), and tried the files that it had left out.

**How it showed.** After a power cut everywhere, one sector of `raft/wal/state` that had never been synced was zeros, and later ones were whole. The replica stopped as damaged, and the group, which then needs every voter, stayed down. Nothing was lost.

**Cause.** Each checkpoint is noted in that file with no sync, so it nearly always has a long unsynced end. Its reader knew only tears that run to the end.

**Fix.** Each record is the whole state. If the first bad record has a blank sector, the reader takes the last whole record, wherever it is. A flipped bit is still damage.

**Rejected (argued).** Dropping all after the hole, as for entries, could drop a synced vote. Syncing each note would put four more syncs a second ahead of the appends.

**Test.** `a_sector_that_the_states_unsynced_end_has_lost_costs_no_vote`.

**Cost.** A zeroed sector among that file's old records is no longer reported.
