# An rpc node stayed unready through an outage of the whole log

- **Topic:** Links and followers

**Found by** `followers_that_hear_nothing_are_not_ready_and_an_rpc_node_is_while_the_whole_log_is_away`, which failed once on a loaded machine.

**How it showed.** The node heard Harrowgate again while the whole log was away, and `/ready` failed for as long as the outage lasted. A balancer would drop a node that could serve every read.

**Cause.** A node takes the log's silence for its own trouble if the hold list still grows, and it kept that verdict until it heard the log. But the growth may be old news that it hears late,
or a slow builder finishing what the log held, or the whole log may stop afterwards. With a slow builder, every rpc node would have dropped out at once.

The failed run kept too little of the node's output to prove that this was its cause. The test had a second race: it cut the node off before the log, so a block could commit whose records the node lacked,
and then it is rightly behind. It now cuts the log first.

**Fix.** Growth counts for 3 s and two block intervals, and only growth past the list's greatest length since the silence began. That replaces the comparison of epochs.

**What was considered.** Dating the growth by Harrowgate's heartbeats would have mended only the first of the three cases.

**Tests.** `an_rpc_node_that_lost_the_log_alone_is_ready_again_once_the_whole_log_is_away` and `growth_that_has_stopped_shows_no_more_that_others_read_the_log`.

**Cost.** A node that alone has lost the log is ready while the chain makes no blocks for another reason. Its sends then fail, and say so.
