# The scrub missed the files that only a start reads

- **Topic:** Replicas, disks and clocks

**Found by** a model that read the scrub, as a lead.

**How it showed.** A flipped bit in a running replica's `stamp.json`, manifest or vote, or in the store's settings or a table's list of files, went unnoticed until its next start. No answer was wrong, but such damage could gather on a majority, which one power cut would then stop.

**Cause.** The scrub read only rows, journals and entries.

**Fix.** Each pass ends with those files, and damage stops the replica as any other does. The store's own settings have no checksum that can be reached, so they are compared with what the start read. The mark and `clock` are left out: a start ignores them if they are damaged,
as after a reboot. So is `recovery.json`, which only a forced recovery reads.

A first version passed over files that were missing, as a model that tried to break it showed. Those now count as damage too, apart from the files of the store's own table, which a compaction may remove.

**Tests.** In `small_files`, `the_scrub_finds_a_flipped_bit_in_each_file_that_only_a_start_reads` and `the_scrub_misses_no_deleted_file_that_a_start_needs`.

**Cost.** Each pass reads a few dozen small files, and the vote's file of up to 1 MiB between two writes of the Raft log.
