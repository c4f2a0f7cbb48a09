# A dry run, or a start that failed, converted an earlier release's folder

- **Topic:** Restores and recoveries

**Found by** a model that tested the operator's tools from outside.

**How it showed.** `kestrel replica recover --config` printed "Nothing was changed", and release 0.1.0 then refused the folder. So it did after a start that failed on a taken port.

**Cause.** The dry run opened the tables and the Raft log as a start does, which raised the manifest's formats and rewrote the log. A start raised `stamp.json` before it
bound its ports, and the manifest before it opened the tables.

**Fix.** The store has no read-only mode, so the dry run opens a twin of the folder and deletes it. The twin is made of hard links, apart from the journals, which the store may cut
short in place. A replica converts `stamp.json` and the manifest in one place, after its ports are bound, its role's settings are checked and its tables have opened.
A follower, whose data can be fetched again, converts `stamp.json` once its ports are bound.

Reading only the Raft log was rejected: the tables can be further on, as after a restore or a copy.

**Tests.** `going_back::a_dry_run_and_a_failed_start_change_nothing_in_a_folder_of_release_0_1` and
`small_files::reading_how_far_a_stopped_replica_got_changes_none_of_its_files` compare every byte.

**Cost.** The dry run needs room for a copy of the journals while it runs. If it is killed, the next start deletes the twin.
