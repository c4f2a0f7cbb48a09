# A write made the archive's folder again while its volume was away

- **Topic:** The archive and history

**Found by** a model that tested the archive from outside.

**How it showed.** In one outage of some hundreds, the archive's folder came back on the disk below the mount point. Every node archived there and dropped its own copy. With the volume back, that history could not be read.

**Cause.** The folder was checked before each call, but the library's write then made every missing folder on its path, the root included.

**Fix.** A folder archive does its own writes, and makes only folders below the root, one at a time. A read that finds nothing checks the root again, so an outage is not taken for a missing object.
A devnet that resumes no longer makes a folder that it has used before. A marker file was considered, but existing archives have none, and a write could still have raced with it.

**Test.** `a_volume_that_goes_away_in_the_middle_of_a_call_is_not_made_anew_or_taken_for_empty`.

**Cost.** Each write tries to make each folder on its path. That was not measured.
