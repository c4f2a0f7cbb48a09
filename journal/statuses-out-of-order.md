# Pushed statuses went back, and a withdrawal named an older attempt

**Found by** a model that tested wallets from outside, with no fault. The part about Harrowgate's silence was a lead from reading the code.

**How it showed.** A subscription to 200 hashes pushed `refusing`, `accepted` and `refusing` again for 68 of 4,000 hashes. A withdrawal whose first attempt was refused, and whose second reverted in the same block, ended as `refused` with the first hash.
After Harrowgate had been silent, a queued transaction was pushed without `waitingFor`, and a transaction that arrived meanwhile could miss `newPendingTransactions`.

**Cause.** A subscription looked up each hash's current status after it had begun to queue changes, so the lookup could be newer than the queue. The index orders a block's outcomes as the block lists them, with every refusal last.
Pushes did not say why they were made, so an arrival with the status `unknown` was no arrival, and the reminder after the silence knew only the plain status.

**Fix.** After a lookup, the subscription first sends the changes that are queued. It sends the lookup only if that is final, or the hash has had no change. A reverted attempt counts as later than a refused one of the same block and sender if it ran at a nonce which the refusal left free.
Each change names its occasion.

**Rejected.** Numbering the changes does not work, because a status changes before its change is published: a number taken before the lookup lets an older change through, and one taken after it drops a newer one.

**Tests.** `pushing`, and `of_a_refused_and_a_reverted_attempt_in_one_block_the_later_one_is_named`, in `crates/rpc/tests/node`.

**What is left.** Stored outcomes have no position in the log. If two senders' attempts at one ID end in one block, one refused and one reverted, the refused one is named. Either way nothing was paid.
Blocks in memory know the positions, but an answer from them would change once the block is read from disk, and a node that fetched the block could not check a position against its header.
A fix therefore needs the manifest to commit to the order, which is a new rule of the chain. `of_two_senders_attempts_at_a_withdrawal_in_one_block_the_later_one_is_named` is expected to fail.
