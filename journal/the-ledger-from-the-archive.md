# Rebuilding the ledger from the archive

- **Topic:** The log and its followers
- **Summary:** A snapshot and the Raft entries after it rebuild the ledger, and an audit goes on from the last.
- **Overturned by:** Its slots, and the choice of a history: [a-drill-took-over-the-archive](bugs/a-drill-took-over-the-archive.md)

**Problem.** With every disk lost, the chain could only go back to the last backup. The log's segments are its state, but the ledger's are only its history: balances,
open allocations and the index of IDs are not in them.

| Option | Verdict |
| --- | --- |
| Derive the state from the statements | Argued. It reads all history, and statements lack drawers, expiries and tokens. |
| Upload the store's own files, only the new ones each time | Argued, and the way to go when the IDs reach hundreds of GB. Replicas' files differ, so each new leader uploads everything, and compaction would make the archive grow without a way to delete. |
| **A backup's file now and then, and the Raft entries after it** | Chosen. The file's format and the machine's determinism were both tested already. |

The group records nothing about these objects, because the state that would hold the record is what has been lost. Each has its own hash, and each piece
names the entry before it, with its term. Raft's own matching rule then keeps two leaders' pieces, or two histories, from being joined wrongly. A new leader lists the archive, and
checks the whole chain from the newest snapshot. Trusting only the last piece is wrong: a leader may have started a new chain after a gap, and died before its snapshot was up.

The archived log has to cover the ledger's head. Making the ledger's uploads wait for the log's would couple two groups, and gain nothing. A restore simply stops before the
first commit that the log does not cover. That is no loss in practice, since the log is a proof's time ahead. With the tests' proofs of 300 ms it happens all the time, which the first test did not expect.

A snapshot leaves out the segments that are archived already, which are most of a replica's disk. They cannot be marked as dropped when it is loaded, because
dropping moves the horizon of dated commands, and the entries would then replay differently. They are marked after the last entry, with the horizon left alone.

## An audit that goes on

An audit needs more of the past than the state. A copy of a refused transaction is skipped while its nonce is unspent, and an audit that did not know the hash would report it lost. The block's own
tombstones would say so, but they are what is being audited, so the audit keeps its own list. Every leg's ID is kept too, sorted, and merged as a stream. Statements run ahead of the audited
head, so each is saved as it stood before its first leg of a later block.
