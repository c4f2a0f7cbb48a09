# A restart forgave senders their refusals

- **Topic:** Admission and load

**Found by** a model that read the promises against the code.

**How it showed.** A sender that had used up most of its allowance had all of it again once the rpc node had restarted from a later checkpoint.

**Cause.** Debts were only in memory, and a restart replays only the blocks since the checkpoint.

**Fix.** The node saves them after each block, with the block's number and a checksum. A replay does not count those blocks again. The file is ignored after a restore or a forced recovery.

**Rejected.** Syncing the file would add two syncs to nearly every block, and losing it only forgives.

**Test.** `a_restart_neither_forgets_a_debt_nor_counts_it_twice`.

**Cost.** One more file, of about 30 bytes for each debtor. Copies that reached the log since the checkpoint are charged again by a replay. A new node still starts with no debts.
