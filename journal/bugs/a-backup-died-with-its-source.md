# A backup failed when its source died during the download

- **Topic:** Restores and recoveries

**Found by** a model that listed it as a lead. A test then killed the source in the middle of a copy.

**How it showed.** The backup ended with "error reading a body from connection", although two replicas still ran. Nothing wrong was written, since the files get their names only once they are whole.

**Cause.** The next replica was tried only if the download could not be opened.

**Fix.** Any failed call makes it begin the file anew from the next replica. Each is tried once.

**Test.** `operations::a_backup_goes_on_from_another_replica_when_its_source_dies` in `kestrel-raft`, which failed before.

**Cost.** A backup that fails on every replica takes longer to say so.
