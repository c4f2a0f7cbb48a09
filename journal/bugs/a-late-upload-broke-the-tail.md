# A late upload, or a second copy, broke the log's archived tail

- **Topic:** Restores and recoveries

**Found by** a model that tested the archive from outside.

**How it showed.** One upload to a bucket took 36 s, and landed after its own retry. Nothing said so, and a restore then lost 100 of 120 final payments.
Moving the archive as documented lost 170 of 190 in the same way. A replica that led after a forced recovery also overwrote what could be the only copy of the lost records.

**Cause.** Pieces were named `tail/REPLICA/N`, and the names were used again for other contents. The leader trusted its memory of what it had stored, and a restore stopped
silently at the first piece that did not fit.

**Fix.** A piece's name gives its history, its segment, its end and a digest of its bytes. A reader links pieces by their hashes, in whatever order and number they came.
The ledger's entries have a digest in their names too, and its snapshots are named by history and index in place of three slots. The old names are still read.

**Tests.** `an_upload_that_lands_after_its_retry_costs_nothing`, `an_older_copy_of_the_archive_may_be_copied_over_it` and `a_deposed_leader_and_a_forced_recovery_overwrite_nothing`
in `kestrel-retention`, and the seeded `whatever_the_archive_has_been_through_a_restore_is_right_or_refused`.

**Cost.** Pieces and snapshots now pile up until the operator removes them. The log's pieces can take as much room as its segments. Release 0.2.0 cannot read the new pieces.
