# After going back to 0.2.0, that release could not restore from the archive

- **Topic:** Restores and recoveries

**Found by** a model that tested the operator's procedures from outside.

**How it showed.** The operator upgraded, went back as the manual said, and later lost both groups. Both of 0.2.0's `restore --from-archive` commands exited with 1, although `status` had been 0.

**Cause.** [The new pieces](a-late-upload-broke-the-tail.md) lie one level deeper under `log/tail/`, and 0.2.0 fetches each of their folders as an object.

**Fix.** The steps for going back now move the three folders of newest objects out of the archive. The backup does not need them, and the old release fills them again.

**Test.** None in the project, since it needs the old binary. On real processes, the same case with that step restored the chain and finalized a new payment. Without it, it failed as before.

**Cost.** One more step when going back.
