# An undone head was named beside a send

**Found by** a model that tested the core from outside.

**How it showed.** After a forced recovery of the ledger, `eth_blockNumber` from a client that also sent gave an undone head under the new recovery number. A node that had been cut off did so long afterwards, and refused subscriptions while it was ready.

**Cause.** [That read](the-head-beside-a-send.md) is answered where it would otherwise fail, and so also while a node had yet to compare its head. The heads that the log had named, and that clients had been told, only ever rose.

**Fix.** Both heads belong to one recovery of the ledger. A node whose head may be undone names none.

**Tests.** `no_head_that_a_recovery_may_have_undone_is_named_beside_a_send` and `a_head_that_was_named_beside_a_send_is_forgotten_once_a_recovery_has_undone_it`.

**Cost.** ethers can throw for a send in the moment after a recovery.
