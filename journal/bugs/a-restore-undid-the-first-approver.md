# A restore undid the first approver, and so revived the banks' first tokens

- **Topic:** Banks

**Found by** a model that tested the officers' commands from outside.

**How it showed.** A chain from release 0.3.0 got its approver after a backup. After the restore, the operator could again spend with a bank's token from `cluster.json`, though the archive was whole.

**Cause.** A lost appointment ended the officer's earlier token. A first appointment has none, so nothing was carried over.

**Fix,** in protocol version 5. The restored ledger gets an approver whose token nobody has, which the operator then replaces with `appoint`.

**Test.** `a_lost_appointment_of_the_first_approver_still_ends_the_first_tokens`.

**What it costs.** Nothing that the lost history had not already cost.
