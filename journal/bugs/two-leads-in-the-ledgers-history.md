# Two leads in the ledger's history that were no bugs

- **Topic:** Banks

**Raised by** a model that read the code.

**A dropped row could trip an assertion.** `Key::read_row` panics on a dropped row unless its tables stand in for the archive. Every caller in a node reads through `Reader`, whose tables do, or reads only what is in memory.
The machine itself reads only the index. The one other caller, `Ledger::answer_submission`, serves only tests. `archiving::old_history_is_served_from_the_archive_or_not_at_all_and_live_state_never_needs_it`
asks for each kind of record, and repeats a command and a commit, past the window.

**A crash while a large block is being filed.** A model killed all three replicas 0, 30 and 80 ms after it saw a block of 12,800 legs commit, as separate processes. After each restart the commit had every leg,
each sampled withdrawal was found, and an audit from genesis had no finding. It did not observe how far the filing had got at each kill.
`commits::a_large_block_settles_whole_in_its_own_entry_whatever_comes_while_it_is_filed` reloads the machine after every piece.
