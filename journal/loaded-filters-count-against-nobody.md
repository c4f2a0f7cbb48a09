# After a restart, a client's filters count against nobody

**Found by** a model that read the fix which made a restart keep every client's filters. It is still open.

**How it showed.** One address installed 65,536 filters, the node restarted, and it installed 65,336 more. A new wallet then got 8 of its 100. Two addresses could always do the same, and no filter is lost.

**Cause.** A saved filter does not name its client, so a loaded one is charged to the node alone.

**What a fix needs.** The file must name the client. Charging whoever first polls it was considered and not tried, since a client could install its second share before it polls.

**Test.** `a_clients_filters_count_against_its_share_after_a_restart_too` is expected to fail.
