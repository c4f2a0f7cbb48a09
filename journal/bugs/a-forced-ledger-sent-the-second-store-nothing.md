# A forced ledger sent the second store nothing

- **Topic:** Restores and recoveries

**Found by** a model that tested restores with two stores, twice.

**How it showed.** The ledger was forced while the first store was away, and the chain went on. Every disk was then lost. The restore gave block 18, where the head had been 56.

**Cause.** [The stand-in](the-second-store-got-nothing-while-the-first-was-away.md) was a second, smaller uploader, which sent only entries that followed a known snapshot. A new history had none. For the same reason it gave up once it was further behind than the Raft log reaches.

**Fix.** That uploader is deleted. While the first store is behind, the leader runs the first store's own round against the second, so it stores a snapshot whenever none there leads to its entries. A review can read such a snapshot too.
Only the first store has epochs, so the restore lists both histories, and the operator names one.

A group that starts also [compares its log with both stores](a-ledger-on-old-disks-served-before-it-looked.md) before its first upload. On old disks, its pieces could otherwise overlap lost ones that only the second store had.

**Cost.** A history's first snapshot goes to both stores at once if it takes over 4 s.

**Test.** `a_restore_has_a_ledger_that_was_forced_while_only_the_second_store_was_there`.
