# Undoing a restore told no client

- **Topic:** Restores and recoveries

**Found by** a model that tested the operator's tools from outside.

**How it showed.** After a restore, a token was rotated and a withdrawal settled. The operator then undid the restore as the manual said, by putting the old folders back and deleting their alarms. The withdrawal was gone,
the old token worked, Harrowgate was open, and `kestrel_getRecovery` fell to 0. A bank that resumed from an undone update got an empty page, and would have missed every later one.

**Cause.** The procedure was a loss of every disk's latest contents that no node could see. And a number of a later generation was taken for one that is yet to come.

**Fix.** Undoing a restore is now a forced recovery from the old folders, which closes Harrowgate for review and raises the recovery's number. A cursor of a later generation gets `history_restored`.

Having `status` compare the generation with `bootstrap.json` was rejected: it would go on failing after the right procedure too, and would tell no wallet.

**Test.** `restores::tests::a_number_that_was_undone_says_how_far_back_the_client_must_go`.

**Cost.** The procedure has two more commands. Old folders that are put back on every node, with no such command, still look like a power cut.
