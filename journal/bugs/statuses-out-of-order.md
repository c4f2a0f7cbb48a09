# Pushed statuses went back, and a withdrawal named an older attempt

- **Topic:** Wallets

**Found by** a model that tested wallets from outside, with no fault. The part about Harrowgate's silence was a lead from reading the code.

**How it showed.** A subscription to 200 hashes pushed `refusing`, `accepted` and `refusing` again for 68 of 4,000 hashes. A withdrawal whose first attempt was refused, and whose second reverted in the same block, ended as `refused` with the first hash.
After Harrowgate had been silent, a queued transaction was pushed without `waitingFor`, and a transaction that arrived meanwhile could miss `newPendingTransactions`.

**Cause.** A subscription looked up each hash's current status after it had begun to queue changes, so the lookup could be newer than the queue. The index orders a block's outcomes as the block lists them, with every refusal last.
Pushes did not say why they were made, so an arrival with the status `unknown` was no arrival, and the reminder after the silence knew only the plain status.

**Fix.** After a lookup, the subscription first sends the changes that are queued. It sends the lookup only if that is final, or the hash has had no change. A reverted attempt counts as later than a refused one of the same block and sender if it ran at a nonce which the refusal left free.
Each change names its occasion.

**Rejected.** Numbering the changes does not work, because a status changes before its change is published: a number taken before the lookup lets an older change through, and one taken after it drops a newer one.

**Tests.** `pushing`, and `of_a_refused_and_a_reverted_attempt_in_one_block_the_later_one_is_named`, in `crates/rpc/tests/node`.

**Two senders.** If two senders' attempts at one ID ended in one block, one refused and one reverted, the refused one was still named, since nothing stored or committed gave their order. From version 3 on, each refusal records how many
transactions its block had included by then, and the manifest's root covers that, so a node that fetches the block can check it. It costs up to four bytes a refusal. Earlier blocks keep the old answer.
The tests are `of_two_senders_attempts_at_a_withdrawal_in_one_block_the_later_one_is_named` and `a_refusals_place_is_checked_from_version_3_on`.
