# A restore obeyed commands that had been refused

- **Topic:** Banks

**Found by** two models that tested from outside, one the officers' commands and one the operator's tools.

**How it showed.** After a backup the operator blocked a wallet, and the approver tried to unblock it and got `forbidden`. After a restore the wallet was free. The approver's forbidden freezes and blockings took effect instead.

**Cause.** Two fixes met. One [searches the lost Raft entries](a-restore-revived-leaked-tokens.md), which have commands and no results. The other began to put the approver's forbidden commands in those entries, so that the record of acts has them.

**Fix.** The search leaves out what its author may not do. A lifting counts only if its command ID is new, and its token had not been ended.
Replaying the lost history would give exact results, but needs a second whole ledger on the leader, and stops at the first lost piece.

**Test.** `commands_that_were_forbidden_count_for_nothing`.

**What it costs.** A restriction that was refused for another reason can still be carried over. The record of acts lists it, and the operator can lift it.
