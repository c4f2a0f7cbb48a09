# Saved filters repeated logs on an old disk, and skipped them after a hang-up

- **Topic:** Wallets

**Found by** a model that tried to break [the earlier fixes](a-poll-that-was-given-up.md) on real processes, and by its check of a recorded load under random faults.

**How it showed.** A node that restarted on an old copy of its folder gave 6 logs for 3 withdrawals, where release 0.2.0 says `filter not found`. With slow syncs, a poll that was given up and a restart gave 0 of 3.
By reading, a poll in a batch also took its changes if the client hung up while another call of the batch ran.

**Cause.** A filter had two cursors, one in memory and one on disk, which moved at different times, with a sync between them. And the one on disk could go back.

**Fix.** There is one cursor, the name of a file in `/dev/shm`, for this node and this boot. It moves when the whole request has its answers, with nothing left to wait for. No disk is involved, so the syncs and their thread are gone.
A second poll of a filter gets `[]` while the first is under way, since it may be in the same batch.

A model that tried to break this found that a restart charged all saved filters to one client's share, so two clients with 50,000 each made a wallet lose all of its own. They now count only against the node's limit.
The test is `more_filters_than_one_client_may_have_outlast_a_restart`.

**Rejected.** Keeping the disk's copy for reboots, with a mark in memory to show old disks, still repeats logs when a machine is restored from a snapshot of its disk. After a reboot, a node has the same files whether it lost power or was given
an old disk, so only another machine could tell it. That would need a replicated write for each poll.

**Tests.** The test of power cuts gave way to what is now `a_filter_repeats_nothing_on_an_old_disk_with_or_without_a_reboot`. `a_poll_that_its_client_gives_up_takes_no_changes` now holds up the reply with
a second call, and is also run across a restart. `two_polls_of_a_filter_in_one_batch_give_its_changes_once` is new.

**Cost.** A reboot or a power cut ends a node's filters with an error, as in release 0.2.0. viem then goes on after its last log, or from its `fromBlock`. With neither it reports the error and starts at the head. No poll waits for a disk any more. [A later fix](a-reboot-left-a-watcher-with-a-gap.md) ended that gap.
