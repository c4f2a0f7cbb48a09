# The order of lost records bound new transactions

- **Topic:** Wallets

**Found by** a model that tested the core from outside.

**How it showed.** A freeze rebuilt some blocks, the log was forced on without their last 300 records, and another freeze lost them again. Two payments that were sent after the recovery then changed places, and the later one got the allocation.

**The cause.** A recovered log gives lost positions to new records, and only an order's last timestamp kept it off them. Joining two orders took the later timestamp, which removed that guard. [Keeping the order](a-rebuilt-block-reordered-senders.md) had caused this.

**The fix.** A block's order also names its first record that was newer than the order it followed. A join cuts each older order there.
Dropping the old order at a recovery would have been simpler, but would have reordered the records that survive.

**The test** is `the_order_of_records_that_the_log_lost_binds_no_others_after_a_second_loss`.

**The cost** is one position and one timestamp in each block's last entry of the hold list, under protocol version 5.
