# A forced log let an expired payment run

- **Topic:** Restores and recoveries

**Found by** a second reading of the code, and the last two cases by a model that tested deadlines on real processes.

An rpc node [records each hash](../deadlines.md) before it says `expired`, and after a forced log Harrowgate lists those hashes for the next block to refuse. But a forced log has no review, and we had wanted the chain to go on by itself.
So Harrowgate waited 15 s for a silent rpc node or archive, and not at all if there were more hashes than a block can list. It then logged an error and opened blocks. A resend of a payment that it had missed got a new timestamp, and ran.

Mending that showed four more holes.

- **An emptied rpc node answered, and so counted as read.** The manual told the operator to empty the followers that had alarms. A block's record names its parent, so a missing one shows as a gap, but an expiry's does not.
- **The newest were not kept first.** Entries were read newest first, but the hashes within one were in the order of their bytes. A node that restarts puts all that has expired in one entry. The log loses its last records, so those matter most.
- **A forced ledger could lose the limit itself.** The log still had the payment, so its record of expiry was passed over, and only the mark kept it from running. The mark came from the followers. With their disks gone too, the payment ran with no resend, although the archive had the record.
- **A node that lagged went on saying `expired` after its journal had been read.** We had assumed that the heartbeat which announces the recovery stops it, and at a second look again took the window for tiny. But with 1 s a sync it had seconds of older heartbeats to work through, and 10 of 16 payments that it called expired were made, with no gap and no warning.

| Option | Verdict |
| --- | --- |
| Wait longer | Any timer ends in a wrong answer. |
| Hold a review after a forced log | It freezes every bank until it has rejoined, although the ledger has lost nothing. |
| Always ask for the operator's word | It would also cover a node that was removed or is on an old disk. But a forced log after a power cut loses nothing, and a question that always comes is answered blindly. |
| List only what the log has lost, to make room | Harrowgate knows the lost history of the log, but not where the survivor's ended. |
| **Open no block while the record has a gap, until it closes or the operator consents** | **Kept.** With every rpc node on its own disk and the archive in reach, nothing has changed. |

The leader now searches in the background, and takes the log's report only once the list is whole. `kestrel status` and `operator reopen` name each gap, and `--accept-lost-refusals` goes on. The consent is not replicated, so a new leader asks again.
A journal's oldest file is named by the time at which it began. If that is after the head's timestamp, the node was emptied or its journal has rolled over, and that is a gap. If the folder is put back, it is read again from its start.
More hashes than fit are listed only in the last search, since an earlier one could fill the room while the node with the newest is away.
Before each search the leader sends every rpc node a fence, which names the present histories. A node checks the fence after it has stored an entry, and shows nothing on an earlier history's word. So an entry is either stored before the search reads, or never shown, and the fence waits for no disk.
A review now lists all that a lost history of the ledger had called expired past the restored head, whatever the log still has.

**Cost.** On a chain with deadlines, a forced log that comes with a lost rpc node needs one more command.

**What is left.** A node that was taken out of the description, or runs on an old image of its disk, shows no gap. If the archive also missed its last expiries, every record of those is lost. That [has since been fixed](an-expiry-was-shown-before-any-store-had-it.md).

**Tests.** `after_a_forced_log_blocks_wait_for_each_rpc_nodes_record_of_what_had_expired`, `after_a_forced_log_more_expiries_than_fit_need_consent_and_the_newest_are_kept`, `an_rpc_node_that_lags_calls_nothing_expired_once_harrowgate_has_read_its_record`, and `the_archive_alone_keeps_an_expiry_when_a_recovery_undoes_the_limit`. The finder's two scripts now hold.
