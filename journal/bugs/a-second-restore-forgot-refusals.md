# With no archive, a second restore forgot the refusals

- **Topic:** Restores and recoveries
- **Overturned by:** Its search: [recording-refusals-at-the-seal](../recording-refusals-at-the-seal.md)

**Found by** a model that recorded clients through restores.

**How it showed.** One backup was restored twice, with the chain reopened in between. A withdrawal that had been finally refused then settled, with no warning.

**Cause.** An rpc node deletes its undone blocks once the chain moves, since the state then lists their refusals. The second restore undid that list, and only the archive could bring it back.

**Fix.** The node keeps its last report in a file, and adds it to the next, without the hashes that a newly undone block included.

**Test.** `refused_bytes_stay_refused_after_a_second_restore_that_the_archive_cannot_help`.

**Cost.** Up to 8 MiB on the node's disk. Each later review lists those hashes again, and reads the undone blocks' included transactions too.
