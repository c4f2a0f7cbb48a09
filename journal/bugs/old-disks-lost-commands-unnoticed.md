# Old disks lost banks' commands, and nothing said so

- **Topic:** Banks

**Found by** a model that tried the project's own admitted limits on real processes.

**How it showed.** While no block committed, a bank made a transfer. Every ledger then rebooted on a disk from before it, with no archive. That fault is not tolerated, so the transfer was gone.
But `status` and `audit` passed, and the update's number was given to another event. If the followers kept running, the chain stood still with no alarm, since their hold list was longer than Harrowgate's.

**Cause.** The only evidence of a loss that Harrowgate took from a follower was a block that it lacked.

**Fix.** A signed head also has Harrowgate's time, which is that of a committed command. On old disks the time jumps from the disk's to the present. Each replica remembers such jumps, and a signed time inside one proves a loss.
Harrowgate then closes for review, and begins the hold list afresh. A running follower shows its head whenever its feed begins a new stream. No message or stored row changed.

The first attempt missed a follower that asked before the first new command, when the time had yet to jump. A signed time past the ledger's own now counts too.

Two narrower fixes were considered. Comparing hold lists would miss a transfer. Refusing a cursor past the end would tell only one bank, and only until the number was given again.

**Cost.** One call for each new stream.

**What it does not mend.** A follower renews its head once a second, so a shorter loss can go unseen. The jumps are kept in memory, so they are forgotten if the replicas restart again before any follower has reached them.

**Tests.** The two named `…_shows_harrowgate_a_loss_that_took_no_block`, in `losing_history`.
