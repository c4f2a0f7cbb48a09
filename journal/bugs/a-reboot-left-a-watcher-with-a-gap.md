# A reboot left viem's watcher with a gap

- **Topic:** Wallets

**Found by** the model that [moved filters into memory](filters-on-old-disks.md), which listed it as a known issue. It also suspected that filters could fill a small `/dev/shm`.

**How it showed.** A reboot ended every filter with -32000. A viem watcher with no `fromBlock` and no log so far then installed another at the head, and went on without the events in between. The watchers of ethers and web3.py stopped, even if they had missed nothing.

**Cause.** The only copy of a filter was in memory, and -32000 tells viem to replace a filter whether or not that leaves a gap. The same went for a filter that had expired, or whose reply was withheld.

**Fix.**

- A task copies the filters of logs to the disk about once a second. No poll waits for it, and it is read only as a lower bound, which is true of an old disk too. A filter with no log between that bound and the head at the start goes on.
- A filter that has ended gets -32000 only if viem would then miss nothing: it had a `fromBlock`, which a bit of its ID says, or it is known to have given a log. Otherwise every poll gets -32001, so the watcher keeps reporting an error, and its events have no hole.
- Filters use `/dev/shm` only while half of it is free, so they cannot take the room of the replicas' marks. In one of 256 pages, 600 filters had left none free, and 346 of them ended with a restart. They now leave 127, and all go on.

A model that tried to break this found that a filter of a node which had been removed from the deployment still got -32000, so a watcher missed 3 of 4 events. Any node now reads that bit, and an ID of release 0.2.0 gets -32001, as it did there.
The test is `a_filter_of_a_removed_node_or_of_release_0_2_is_not_replaced_with_a_gap`.

It also found that after a restore, a watcher got -32000 and installed a filter after its last log, in a block that had been undone. It so skipped the restored chain's logs up to that height, where release 0.2.0 stops it with errors.
An ID now holds 20 bits of the recovery number, and one of another recovery gets -32001. The test is `no_filter_from_before_a_recovery_is_replaced_after_a_block_that_may_be_undone`.

**What cannot be done.** A node that finds a log past its disk's bound has the same files and the same chain whether it went down before that log, or gave it and was then put on an old disk. Only another machine could tell it which.
That would need a write to a quorum before a poll is answered, and would still fail when every machine loses power unless the write is synced. So that filter ends, as does a filter of blocks, which always has changes.

**Tests.** `rebooting` in `crates/rpc/tests/node`, and `tests/clients/rebooting.test.ts`, which cuts a real node's power under three viem watchers. They replace the test that was expected to fail, which asked a filter of blocks for what cannot be done.
Two tests expect -32001 in place of -32000: for a filter whose first logs were withheld, and for one that was uninstalled before a restart.

**Cost.** A watcher with no `fromBlock` stops, with errors, where it used to skip. It also does so needlessly if the node lost its disk with its memory, or went down within a second of the watcher's first log.
While filters of logs are polled, their node writes and syncs one more file, at most once a second and 1 MiB a second. An ID has 75 random bits in place of 96.

## After a recovery that undid nothing

**Found by** a model that tried to break the rule for recoveries.

**How it showed.** After a forced recovery that undid no block, filters went on, and then ended with -32001 at their node's next restart, so viem's watcher stopped. Nothing was skipped in silence.

**Cause.** A filter kept the recovery number of its installation for good, and a start dropped every filter with another number.

**Fix.** The number is now part of the cursor. A poll reads it before its check of Harrowgate's head, and stores it only if that check passes, which shows that the recovery undid none of the node's blocks.
If such a filter ends later for another reason, its node remembers that viem may replace it, although its ID has the old number.

Storing the number at every poll would have been wrong, since a node hears of a recovery before it knows whether its blocks were undone.

**Tests.** `a_filter_that_went_on_after_a_recovery_outlasts_a_restart_and_a_reboot` got -32001 before the fix. `a_poll_that_cannot_check_the_head_does_not_carry_a_filter_past_a_recovery` guards the other side, and passed before it too.

**Cost.** The names of the files in `/dev/shm` and the lines of `DATA/filters` changed, and no release had either. A filter whose node restarts before its first poll after a recovery still ends with -32001, as the manual says.
