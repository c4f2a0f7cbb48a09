# An expiry was shown before any store had it

- **Topic:** Restores and recoveries

**Found by** a model that read the code. Another, which tested the core on real processes, found the second half.

An rpc node said `expired` once its own disk or the archive had the hash. If the archive had missed it, and that node was then removed or put on an old disk, a forced log [saw no gap](a-forced-log-let-an-expired-payment-run.md), and a resend ran.

The same wait blocked the thread that publishes everything, once for each heartbeat that expired anything. With the archive away and syncs of 250 ms, a node at 20 payments a second fell 26 to 39 s behind, and its pending reads failed.

| Option | Verdict |
| --- | --- |
| Ask for the operator's word after every forced log | A question that always comes is answered blindly. |
| Show a new heartbeat at once, and hold back only the positions that it expires | When what a restore spares changes, the positions start again from 0, and `expired` would be taken back meanwhile. |
| **Hold the heartbeat back until a store has its hashes, and block nothing** | **Kept.** One entry is on its way at a time, and all that expires meanwhile goes into the next. |

If blocks refuse those transactions first, the heartbeat is dropped, so that later ones need not wait for the archive. A chain with no archive goes by the node's disk, as before.

**Cost.** While the chain stalls and no store answers, wallets do not hear `expired`, and a new payment may have no `finalBy`. That holds under an extended lease too, since an rpc node does not know of one. Otherwise `expired` comes one upload and up to one turn of 100 ms later.

**What is left.** A block's refusals still show once the node's disk has them. Only a restore or a forced ledger can undo those, and its review asks the operator where the chain ended.

**Tests.** `an_expiry_shows_only_once_the_archive_has_it_and_nothing_else_waits_for_that`, and `an_entry_that_a_long_outage_has_pushed_out_is_not_called_archived`.
