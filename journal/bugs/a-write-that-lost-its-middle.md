# A torn write that had lost its middle counted as damage

- **Topic:** Replicas, disks and clocks

**Found by** two models that tested replication from outside, one in the tables' journal and one in the Raft log.

**How it showed.** One page inside a write that was never synced was zeroed, as a power cut can leave it. The replica refused to start, and a group that needed every voter stayed down.

**Cause.** Both readers knew only tears that run to the end of the file.

**Fix in the journal.** If fjall refuses the journal and its last batch has a blank sector, the batch's end is cut off, and fjall then drops it. The Raft log still has those entries, and still
notices the loss of a checkpoint that it knew to be synced.

**Fix in the Raft log.** A bad entry with a blank sector in the last file is dropped with all after it. Nothing on the disk can tell that from a synced block that was lost, so there are two
limits. The mark must not show that the entry was synced. And the group must have other voters: the replica then counts as one with an old disk, which the bad-disk rule covers. A group's only voter still stops.

Noting the synced length in each record was rejected: replicas would no longer write the same files, and the last synced write would still be in doubt.

**Tests.** `kestrel_disk`'s `a_lost_page_is_a_torn_write_only_in_the_last_batch`, and `disks::a_hole_in_the_last_write_is_fetched_again_unless_it_was_synced_or_is_the_only_copy`.

**Cost.** After a reboot, a zeroed block in the Raft log's last file gives a warning and a refill, where it used to stop the replica.

**A hole under the tables.** A model that tested disks from outside then zeroed a sector of an entry that the tables had borrowed. The replica took it for a torn write, rejoined, could lead, and was stopped by its scrub 10 s later. Nothing was lost.
A start that finds the log damaged now checks the file that the tables borrowed last, and refuses at once if that is damaged too. Refusing any hole below the checkpoint was rejected (argued): a replica can apply an entry before it has synced it, so a real tear can lie there.
The test is `disks::a_hole_that_the_tables_point_into_is_damage_even_after_a_reboot`.

**Zeros to the end.** A model that read that fix zeroed the file from a borrowed sector to its end. The log opened, since that looks like a plain tear, so the check never ran, and the scrub again stopped the replica after it had rejoined.
Every start now checks that file first, which reads up to 10 MiB more. The test is `disks::zeros_that_the_tables_point_into_are_no_torn_write`.
