# Refused transactions ran after a restore or a forced recovery

- **Topic:** Restores and recoveries
- **Overturned by:** Its search: [recording-refusals-at-the-seal](../recording-refusals-at-the-seal.md)

**Found by** a model that tested restores from outside. Another later showed the worse form, after a forced recovery.

**How it showed.** A stranger sent a refused withdrawal again after a restore, and it settled. After a forced recovery of the ledger nobody had to send anything: the log still had the refused payment,
so the rebuilt blocks ran it, refused the wallet's cancellation, and ran its second payment too. The payee got 200 coins in place of 100.

**The cause.** A refusal's only guard is its tombstone, which is part of the chain's state. Undoing the block undid the tombstone, and often the reason for the refusal too.

**The fix.** Under protocol version 5, each rpc node reads the undone blocks on its disk and gives Harrowgate their refused hashes during the review. The first new block's amendment lists them, the state keeps them,
and each is refused with `refused_before`. The node reports as soon as it has started over for a restore or an alarm, because operators move an alarmed node's folder aside. `reopen` also asks every node, and waits.

**What we tried on paper first.**

- *Deriving the lost blocks from the archive* needs no surviving node, but a backup that is a day old would need a day's blocks executed before `reopen`.
- *Barring every transaction of the lost log* needs no execution, but after a forced recovery it would refuse payments that had been final.
- *Carrying over tombstones* gives a copy no outcome, and the restored chain has no first outcome to show. *Price floors* would also refuse the payment that the wallet made instead at that nonce.
- *Listing refusals in every commit* would put them in the ledger's archive, but refusals are free, so anybody could fill that.

A copy of an included transaction is refused too, with `nonce_used`. A plain list of refusals would therefore have barred final payments, so the search takes out what an undone block included.

**What the first version got wrong.** A model that tried to break it found five things within half an hour:

- A second restore undid the list. Harrowgate now keeps it, and takes it back from the archive with the other restrictions.
- A drill's refusals bound the real chain that took over its hosts. A drill's history is now marked, and left out.
- An rpc node of another generation said "not yet" for ever, so `reopen` never ended. The reply now shows progress.
- Blocks that had left the node's disk were missed with no warning. `reopen` now warns, but they are still missed.
- The manual told operators to empty an alarmed node's folder, which could beat its report by half a second. It now says to reopen first.

**The tests** are `refused_bytes_stay_refused_after_a_restore`, which was expected to fail, and `blocks_that_are_rebuilt_after_a_forced_recovery_run_nothing_that_was_finally_refused`.
`refused_bytes_stay_refused_after_a_second_restore` covers the first of those five. The rules have `what_an_undone_block_refused_never_runs_and_leaves_its_nonce_free` and `the_first_block_after_a_review_lists_what_was_reported_as_refused_during_it`.

**What is left.** Nothing is carried over from a block that no rpc node has on its disk, or past 262,144 hashes. `refused_bytes_stay_refused_after_a_restore_with_every_rpc_nodes_disk_lost` is expected to fail.

**The cost.** Amendments of version 5 have one more field, and wallets can meet one more reason. `reopen` waits 10 s if an rpc node is down. Every follower keeps the listed hashes for good, about 8 MB for a full list.
During a review a hostile rpc node can have waiting transactions refused, or fill the list.
