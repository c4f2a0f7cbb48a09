# One socket's subscriptions turned others' queries away

- **Topic:** Admission and load

**Found by** a model that sent the largest allowed request to each method of both public ports.

**How it showed.** A client opened 1,000 `transactionStatus` subscriptions of 1,000 unknown hashes each, within every limit. The node grew to 1.3 to 1.9 GB, and another client waited up to 4.5 s or got `busy`.

**Cause.** A subscription looks up its hashes' current statuses after its call has returned, and so outside the budget for calls. Each ran 1,024 lookups at once, and together they filled a queue that all clients share.

The same tester found a second symptom. While a subscriber read nothing, nobody polled its waiting lookups, which were granted the node's workers all the same. Others' calls got `busy` on an idle node.

**Fix.** Those lookups wait for a budget that is fair between clients, and go through the same code as a batch of queries, which reads the log's end once. The turn ends before anything is sent, so a client that never reads holds none.

**Test.** `the_first_lookups_of_many_subscriptions_leave_room_for_other_queries`, and `a_subscriber_that_stops_reading_holds_no_worker`.

**Cost.** A client that lists over 4,096 hashes at once gets their first statuses in turn.
