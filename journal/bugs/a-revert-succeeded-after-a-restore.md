# A reverted withdrawal settled after a restore

- **Topic:** Restores and recoveries
- **Overturned by:** [a-revert-took-later-final-payments-with-it](a-revert-took-later-final-payments-with-it.md), as to the refusal

**Found by** a model that tested restores, in four runs of five.

A withdrawal through a contract reverted, because another wallet had taken its reference in the same block. The client package said "not paid", as the manual allows. Every replica's disk was then lost before that commit had been archived.
The log had both transactions. The first one's bank revoked its allocation in the review, so the first was refused, and the second now settled, with no resend and no warning.

We had [recorded refusals](../recording-refusals-at-the-seal.md), since a wallet pays again after one. It does so after a revert too.

| Option | Verdict |
| --- | --- |
| List it as refused | Its nonce would stay unspent, so none of the sender's later payments would run again. One revert among a bank's thousand payouts would strand the rest. Version 5 has no other rule, and so does this. |
| Make it revert without running | Its receipt would differ from Ethereum's, and every executor would need that rule. |
| **Run it again, and refuse it only if it would succeed** | **Kept.** Nearly always it reverts again, and nothing changes. |

A record names a revert by its hash with every bit inverted, so no format changed. Version 5 cannot tell the two forms apart, and lists each hash in both, which halves its room.

**Cost.** Reverts share the 262,144 places of one review with refusals. If 5% of 30,000 transactions a second revert, that is three minutes of lost history, and past it `reopen` needs consent.
Stored blocks that stand in for lost records must now be read whole.

**What is left.** A call that succeeded may catch an inner failure, and so have paid nobody. It [can still pay](../a-caught-failure-after-a-restore.md) the second time, as any undone call can end differently.

**Tests.** `a_transaction_that_had_reverted_may_revert_again_but_not_succeed`, and `stored_blocks_show_what_had_reverted`.
