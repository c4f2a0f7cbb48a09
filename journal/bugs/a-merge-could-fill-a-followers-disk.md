# A merged run could fill a ledger replica's disk

- **Topic:** Replicas, disks and clocks

**Found by** a model that read the code of Harrowgate's old rows. It has not been shown on real processes.

**How it showed.** By that reading, a replica with too little room fetched a merged run until 128 MiB were left, and kept the part. Its own writes would then have filled the disk, and stopped it.

**Cause.** Only the leader checked that the whole run fits. A follower checked each object by itself, although a part frees none of the older runs.

**Fix.** A replica begins to fetch a run only if all the rest of it fits. Until then it serves from the older runs, and `kestrel status` says how much room it needs.

**Test.** `a_replica_fetches_nothing_of_a_merged_run_that_its_disk_has_no_room_for`.

**Cost.** A wiped replica whose disk is too small for a run fetches only the objects that calls need.
