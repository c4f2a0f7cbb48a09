# After a restart, a client's filters counted against nobody

- **Topic:** Admission and load

**Found by** a model that read the fix which made a restart keep every client's filters.

**How it showed.** One address installed 65,536 filters, the node restarted, and it installed 65,336 more. A new wallet then got 8 of its 100. Two addresses could always do the same, and no filter is lost.

**Cause.** A saved filter did not name its client, so a loaded one was charged to the node alone.

**Fix.** The file names the client, and a start charges it. What does not fit that share, as when connections' reserves held it, is kept at the node's expense.

**Rejected.** If whoever first polls a filter were charged, a client could install its second share before it polls.

**Test.** `a_clients_filters_count_against_its_share_after_a_restart_too`. `more_filters_than_one_client_may_have_outlast_a_restart` had relied on the bug, and now uses two addresses.

**Cost.** A filter's files hold its client's address.
