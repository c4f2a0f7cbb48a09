# An undone head was named beside a send

- **Topic:** Wallets

**Found by** a model that tested the core from outside.

**How it showed.** After a forced recovery of the ledger, `eth_blockNumber` from a client that also sent gave an undone head under the new recovery number. A node that had been cut off did so long afterwards, and refused subscriptions while it was ready.

**Cause.** [That read](../the-head-beside-a-send.md) is answered where it would otherwise fail, and so also while a node had yet to compare its head. The heads that the log had named, and that clients had been told, only ever rose.

**Fix.** Both heads belong to one recovery of the ledger. A node whose head may be undone names none.

**Tests.** `no_head_that_a_recovery_may_have_undone_is_named_beside_a_send` and `a_head_that_was_named_beside_a_send_is_forgotten_once_a_recovery_has_undone_it`.

**Cost.** ethers can throw for a send in the moment after a recovery.

## The same through a front

A front still gave the undone head now and then. It kept the highest head that it had shown, and names that if no rpc node will name one. Reading the code showed three ways for an undone head to get there:

- The front raised its recovery number, wrote that to its disk, and only then cleared the head.
- It doubted a node's head only if the number had changed within a session. But the first node to tell of a recovery ends the others' sessions, and their new ones began with the new number and the old head.
- An answer that was already on its way could raise the head again after the clearing.

Ordering those steps better would have mended only the first. The head and the floor are now stored with their recovery number, and count only under it, so there is no moment of clearing. A node says that it has shown nothing until it has compared its head, so the front no longer guesses which heads to doubt.
`kestrel_checkHead` had the same fault at any node, since it gives the head and the number in one object. It now fails in that moment.

**Tests.** `no_undone_head_is_named_by_a_front_that_hears_of_the_recovery_in_a_new_session` and `a_check_of_the_head_gives_none_that_a_recovery_may_have_undone`. The first and third ways are races that no test forces.
