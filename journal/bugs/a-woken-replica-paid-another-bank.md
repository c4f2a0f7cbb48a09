# A replica that slept through a recovery paid another bank

- **Topic:** Banks

**Found by** a model that tested, from outside, bugs that had only been argued from the code.

**How it showed.** A ledger was paused through a forced recovery that undid the admission of one bank, and another bank was then admitted. When it woke, it gave undone balances as current.
A transfer through it to the first bank paid the second, and the reply named the first.

**Cause.** An index and a bank's number mean something only in one history. A read waited until the applied index had reached the leader's, which the longer, undone log had already done.
A write turned the name into a number by the replica's own registry, and the leader took it without asking which history that was.

**Fix.** A read compares terms as well as indexes. Every command carries the number of the recovery under which it was made, through each queue and to the leader, which refuses any other.
The ledger takes that number before it looks up a bank, and its caches of tokens and banks end with it. A copy of the tables also chose its source by a bare index, and now passes over a follower from before the recovery.

The smaller fix, a check in the ledger's state machine, was not taken. It would have left the log unprotected, and would have had to wait for a protocol version.

**Tests.** `a_member_that_slept_through_a_recovery_reads_nothing_from_the_undone_history` and `no_command_that_was_made_in_an_undone_history_is_applied`, in `crates/raft`.
`commands_are_forwarded_to_and_from_release_0_4_0` shows that the longer call is still understood.

**Cost.** A few bytes in each forwarded batch. A write that is in flight at a recovery is refused or left in doubt. A replica of release 0.4.0 keeps the bug until it is upgraded.

**A weak test.** The test of reads often passed with the fix taken out. The woken replica asked for pre-votes, learnt of the later term from the answer, and forgot its leader before the read got there.
The test now drops those answers. A seeded search in `forced/search.rs` covers the rule too.
