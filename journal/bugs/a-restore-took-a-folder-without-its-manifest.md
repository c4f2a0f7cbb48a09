# A restore took a folder that had lost only its manifest

- **Topic:** Restores and recoveries

**Found by** a model that read the code. Another then showed it on real processes.

**How it showed.** `restore` filled a replica's folder that still had its tables and its Raft log, which may be the only copy of what the restore undoes.

**Cause.** It took a folder with no `manifest.json` for an empty one.

**Fix.** It refuses a folder that has anything under `raft/`.

**Test.** `the_archive_alone_brings_back_all_but_the_last_seconds_and_clients_can_tell`.

**Cost.** After a restore that was killed, the folder must be moved aside before the next attempt.
