# A second recovery spared payments that had never been final

- **Topic:** Restores and recoveries

**Found by** a model that recorded a load, in three runs of three, and again by another after a first fix.

A chain with deadlines was restored from a backup, reopened, and paid again. A later payment expired, and Harrowgate was then forced from a replica that lacked nothing. The payment was made, with no resend.
Listing each hash that had been called `expired` hid that form. A payment that was only in flight still committed, 19 s after its `finalBy`.

The restore had spared the log up to the position where the lost history ended. The restored log was shorter, so that position stood until the new log had grown as long. The second review kept the greater of the two positions, and paired it with its own time.

A review's [grant](../a-recovery-refuses-what-it-cannot-prove.md) now replaces the earlier one, and its position and its time come from one proof of one block. That needs protocol version 7.

**Test.** `a_second_recovery_spares_nothing_by_the_first_ones_grant`.
