# After a restore, rpc nodes overwrote the archive's index

- **Topic:** Restores and recoveries

**Found by** a model that tried to break the fixes to restores from outside.

**How it showed.** After a plain restore, four to six objects of the archived index had other bytes. Once one rpc node was emptied and another added, 5 to 11 of 31 final receipts failed as damaged. Release 0.4.0 did not do this.

**Cause.** Since [followers keep their data across a restore](followers-deleted-the-last-copy.md), an rpc node copies its old blocks into its new history. A summary that is read back does not say that its hashes are digested, so the copy's index entries lacked that mark. A part of the index then had its old name and other bytes.

**Fix.** The copy takes that flag from the committed manifest, as every other writer does.

**Test.** `a_block_that_is_taken_back_after_a_restore_is_stored_as_it_was`.

**What it costs.** Nothing.
