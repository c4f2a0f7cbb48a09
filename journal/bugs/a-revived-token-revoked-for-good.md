# A revived token revoked for good

- **Topic:** Restores and recoveries

**Found by** a model that tested restores on real processes.

**How it showed.** A bank replaced a leaked token while the archive was away. After a restore the old token revoked its allocation, even after `reopen`. If the archive had the replacement, the token still worked for the 0.3 to 0.7 s before that was carried over.

**Cause.** A bank must redo its revocations before it rejoins, so the ledger took those from a token for which nobody had vouched.

**Fix.** From protocol version 7 such an edit is [held until the approver vouches for its token](../edits-wait-for-the-approver.md), and dropped if the bank gets another token from the officers. Under version 6 the API refuses it with `not_activated`.

**Cost.** The reply shows the allocation unchanged, with `awaitsApprover`. A bank can have 4,096 such edits, and needs the officers' word first for more.

**Tests.** `a_revived_token_takes_nothing_back_before_or_after_the_ledger_reopens` and the two after it, in the ledger's `rejoining`.
