# One damaged index file stopped every merge

- **Topic:** The archive and history

**Found by** a model that tested the archive from outside.

**How it showed.** After one flipped bit in a part that the archive also had, a search read 63 parts where another node read 14. Nothing was reported.

**Cause.** A merge on the disk could not read the archive. It took a failed read to mean that the input had left the disk, and left the work to the other thread.
That one saw the part's folder, and left it too. The same merge was chosen first every time.

**Fix.** A merge reads the archive's copy of whatever it cannot read on the disk. If that fails too, the failure is reported like any other.

**Test.** `a_merge_takes_a_damaged_input_from_the_archive`, in `crates/history`.

**Cost.** Merges on the disk wait for the archive while an input is damaged.
