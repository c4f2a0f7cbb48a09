# A restart without its mark halted a group

- **Topic:** Replicas, disks and clocks

**Found by** a model that tested, from outside, the limits that the manual admitted. It found the second way by reading.

**How it showed.** With one ledger of three dead, another restarted without its mark, and Harrowgate halted. Another program can delete a mark. Replicas also deleted any that was an hour old, even their own.

**Cause.** The sweep was meant for what tests and devnets leave behind, and could not tell that from a replica that had been stopped for long.

**Fix.** A mark names its data folder, and is swept only if that is gone.

**What has no fix.** A replica whose mark another program has deleted may be on an old disk. It and the dead one may have committed entries that the third lacks, so going on could lose them. The group halts, and `replica recover` ends that.

Call the three A, B and C, and take two runs. In the first, C dies, and B restarts without its mark. In the second, A is cut off at that same moment, B and C commit an entry, C dies, and B comes back without its mark
on a snapshot from before the entry. A and B have the same disks, memory and messages in both. Both faults are tolerated, and going on loses the entry in the second, so no rule may go on in the first.

Three ways around that were examined:

- A could vouch for B if it has led throughout. But it believes that in the second run too, and only a lease would rule it out, which rests on clocks.
- B could take the same boot, or its folder's inode, as proof of the same disk. A volume can be rolled back under both.
- A second mark could lie elsewhere. On a disk it can be rolled back with the data, and then vouches for an old one. An ordinary user's other memory, such as `/run/user`, is cleared at the same logout.

**Tests.** In `crates/raft`: `a_replica_that_was_stopped_for_hours_finds_its_mark`, and `a_mark_that_is_deleted_during_a_restart_beside_a_dead_replica_does_not_halt_the_group`, which is expected to fail.

**Cost.** A page of memory for each stopped replica's folder, until the next boot.
