# A front took back `expired`

- **Topic:** Wallets

**Found by** a model that tested deadlines. It showed in 2 of 2 runs.

**How it showed.** While the builders were down, one of two rpc nodes was cut off from Harrowgate. A front said `expired` from the other. When that one died, the front called the payment `accepted`, and then `unknown`. It did not run.

**Cause.** A front sends each rpc node how far its answers have got, and the node answers only once it has reached that. This covered the log, the hold list and the head. But a payment expires by a heartbeat alone.

**Fix.** A node also reports the newest transaction that it has called expired, and another has reached it only once its own deadlines' mark has passed that transaction.
Comparing the marks themselves would have been simpler. But they move with each heartbeat, so every answer would wait for one, and a node that missed the last one before an outage would answer nothing.

A model that tested the fix found two faults in it. A front that had only rpc nodes of version 6 left never pruned its marks, and its CPU for a call rose from 6 to 15 ms in a minute. The newest expiry now takes no part in the pruning.
And a node that restarted while the log was being recovered had no mark, so a front took no status from it. Such a node now counts its head's cut-off. Only that model's script tests this.

**Tests.** `a_front_does_not_take_back_expired_at_a_node_that_missed_the_heartbeat`, and `a_node_must_have_passed_what_another_called_expired_but_not_its_last_heartbeat`.

**Cost.** Two numbers in each message between a front and an rpc node. The node that is cut off answers -32002 about open transactions until it hears Harrowgate again.
