# Expired payments outgrew the backlog's limit

- **Topic:** Admission and load

**Found by** a model that tested the chain's limits on real processes.

With `backlog_mib = 400` and 20 s to settle, the provers were away until the rpc node took no more, at 205,000 open transactions. The rpc node, the builder and the verifier each grew by 1,200 to 1,500 MiB. With no time to settle they grew by 105 to 150 MiB.

**The cause.** The limit counted 2 KiB for each open transaction. An expired one also has a tombstone, and each block in flight keeps its own copy of the nodes of those maps that it changed. That makes about 7 KB.

**The fix.** [No send is taken behind an expired backlog](../expired-backlogs.md), so a stall holds one time to settle of traffic. And on a chain with deadlines each open transaction counts 8 KiB. Counting only the refusals would be too late, since all that is open can expire after the gate has closed.

The same stall now stops at 50,000 open transactions, and no node grows by more than 350 MiB.

**Cost.** With deadlines, the same `backlog_mib` holds a quarter as many transactions. Keeping a block's new tombstones as a flat list until its commit would win that back, and was not tried.

**Test.** `a_quarter_as_many_transactions_fit_if_they_can_expire`. It checks the count, and not real memory.
