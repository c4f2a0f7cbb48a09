# A reply had the new recovery number and an undone outcome

- **Topic:** Restores and recoveries

**Found by** a model that tested clients across forced recoveries from outside.

**How it showed.** A front answered a held batch with the new `Kestrel-Recovery` and the receipt of a withdrawal that had been undone. For some 40 ms, an rpc node gave the new `kestrel_getRecovery` and `settled` in one batch. A client that files outcomes under that number never looks them up again.

**Cause.** The header was written when the response left, which can be long after a call was answered. And an rpc node raised its number before it had compared its head, while reads that could not check the head were still answered as stale.

**Fix.** The header has the number from when the request arrived. The two methods that give the number fail in a batch during which it has risen. An rpc node counts as behind from when it hears of Harrowgate's recovery until its feed has brought that and passed the comparison. A front asks again for what is open at a node when that node's number rises.

**Tests.** `a_batch_that_outlasts_a_recovery_has_no_undone_receipt_under_the_new_number`, `a_batch_that_began_before_a_recovery_is_not_told_the_new_number` and `a_node_that_names_a_new_recovery_gives_no_outcome_that_it_has_yet_to_compare`. The front's asking again has no test.

**What it costs.** A client whose request spans a recovery hears of it one request later.

## The same after a recovery of the log

Another model found that a front told a held synchronous send that its lost transaction was accepted, under the new number. That was the header again. It also saw `already known` for lost transactions for about a second.
A node raised its number before it compared what it had read with the log, and went on answering sends until its alarm had stopped it. It now raises the number only once the comparison has passed. The test is `a_node_that_has_read_what_the_log_has_lost_never_names_that_recovery`.
