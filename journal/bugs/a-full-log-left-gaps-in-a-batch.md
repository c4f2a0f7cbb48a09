# A full log left gaps in a batch

- **Topic:** Wallets
- **Overturned by:** [a-batch-is-judged-in-order](../a-batch-is-judged-in-order.md)

**Found by** a model that tested the core from outside.

**How it showed.** With `backlogRecords` at 10,000, calls 0 to 511 of one sender's batch were shed, and call 512 got its hash. It ended as `nonce_gap`.

**Cause.** Only the node's gate kept the rule that a batch is shed with no gap. Past the gate, each group of 64 went to the log by itself, and a commit could make room between two appends. A send that needed a second look was also appended after its sender's later ones.

**Fix.** Groups now leave in waves. A group waits while an earlier wave of its batch has one of its senders on the way, and all that gather meanwhile leave together. Whatever follows a shed nonce of its sender is shed. The same holds between the calls into which a large wave is split, and behind a send that is judged afresh.
To make each group wait for the one before would have been simpler, but a payroll of 10,000 would then take 157 round trips.

**Tests.** `a_log_that_is_full_for_a_moment_leaves_no_gap_in_a_batch` and `no_later_nonce_overtakes_a_send_that_is_shed_after_a_second_look`.

**What it costs.** A batch that has one sender in several groups takes at least one more round trip to the log. A batch of different senders takes none. The effect on the highest rate was not measured.
