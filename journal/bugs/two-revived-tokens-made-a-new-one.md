# Two revived tokens made a new one before the carry-over

- **Topic:** Wallets

**Found by** a model that tested restores from outside.

**How it showed.** A bank and the approver had replaced their tokens after the backup. As Harrowgate came up, the bank's old token asked for a new one, and the approver's old token approved it.
The carry-over then ended both, too late, and the new token took all of the bank's cash after `reopen`. With a healthy archive a polling client won that race two times in four.

**The cause.** Approvals needed no certificate during a review, since every earlier request had been cancelled. We had overlooked the requests that a review itself allows.

**The fix.** While the approver's token is in doubt, its answers need the operator's certificate, as its reads already did.

**The test** is `an_approvers_token_that_no_record_has_cleared_approves_nothing`.

**The cost.** With no archive, an approver who lacks that certificate must be appointed again, or wait for `reopen`.
