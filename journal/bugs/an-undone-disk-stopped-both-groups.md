# One disk of an undone restore stopped both groups

- **Topic:** Restores and recoveries

**Found by** a model that tested the operator's tools from outside.

**How it showed.** A restore had been undone, and the chain ran. One replica then started on its disk of the undone generation, and every other replica stopped for good with `superseded`.

**Cause.** Histories were ordered by generation alone, and undoing a restore lowers the generation. That rule was also written twice.

**Fix.** A later generation supersedes a history only if that has not been forced since. The rule is now in one place, and the question about histories carries the asker's own, so both ends judge it.
The undone disk is refused and raises no alarm. Letting the higher number of a recovery stop the other side was rejected, since a wrong clock could then make one old disk stop a restored chain.

**Test.** `a_disk_of_a_restore_that_was_undone_stops_no_other_member`, in `crates/raft`.

**Cost.** With no archive, old hosts that are forced by mistake after a restore are no longer stopped by meeting the restored ones.
