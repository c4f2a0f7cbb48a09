# An outage after a raised backlog stopped rpc nodes reading the log

- **Topic:** Admission and load

**Found by** a model that tested the core from outside.

**How it showed.** `backlogRecords` was raised from 10,000, and Harrowgate stopped before that block was sealed. The log took the new limit at once, but rpc nodes stopped reading near 64,000 open transactions, and could give no status for later ones.

**The cause.** A node that hears nothing from Harrowgate reads three times the limit of its last sealed block. The log goes by the newest limit in Harrowgate's heartbeat.

**The fix.** A node takes the higher of the two. It also reads one limit's worth past what it knew to be uncommitted, since a backlog that is far over a lowered limit still gains cuts.
A node that lost Harrowgate before the amendment keeps the old bound, as any node that is cut off does.

**The tests.** `a_node_reads_by_a_raised_limit_whose_block_an_outage_has_kept_from_opening` and `a_node_reads_on_in_an_outage_behind_a_backlog_that_is_over_a_lowered_limit`.

**The cost.** A node that is cut off can use the memory of a raised limit a few blocks sooner.
