# `confirm-epoch` on an empty store started a second chain

- **Topic:** Restores and recoveries

**Found by** a model that tried suspected holes on real processes.

**How it showed.** A backup was restored on other hosts while they had no archive. They were then given an empty store, and the operator ran `replica confirm-epoch`, as the manual said. Both chains served, and one withdrawal ID settled on both (3 of 3).
With the empty store in place before `bootstrap`, that command asked for `--old-hosts-off`. So the order of two steps decided whether the guard applied.

**The cause.** Only the commands that begin a history checked that there was a lease to wait out. A takeover that found no earlier grant waited for nothing.

**The fix.** A restored or forced history that has never served takes no lease from stores that show no earlier one, unless the operator has said that the old hosts are off. The takeover checks that, and `confirm-epoch` reports it before it writes anything.
The same history no longer gets an hour's extension from a plain `confirm-epoch` while the archive is away, which was the same hole with no store at all.

Our first plan was only to refuse in `confirm-epoch`. But if just the ledger was forced, the log's confirmation makes the empty place a store, and the ledger's leader then claims an epoch and a lease there by itself.

Whether a history has served needs no new record. It can take a command only under a lease or an extension, and Raft already keeps its last command.

**The tests.** `a_restore_that_has_never_served_needs_old_hosts_off_with_no_store_or_an_empty_one`, and `a_new_history_gets_no_lease_where_it_can_wait_out_none_unless_the_old_hosts_are_off` for the forced ledger.
