# First tokens move cash until version 5 is active

- **Topic:** The archive and history
- **Overturned by:** [init-holds-no-secret](../init-holds-no-secret.md), which ends what stayed open

**Found by** the model that [ended their rights under that version](one-officer-took-a-banks-cash.md).

**How it shows.** On an upgraded chain whose approver has its own token, a bank's token from the operator's `cluster.json` still makes transfers. A bank that has replaced its token is safe, and `status` counts those that have not.

**The cause.** Only the state machine checks, and its rules for version 4 are frozen.

**The attempt.** We had the replica that takes a call refuse all of a first token's writes but revocations and reductions, and a first key's mandates too. We took that out before running it, because installing the binary would then stop the payments of every bank that still uses its first token, and an upgrade must stop nobody.

**Why no narrower rule helps.** The bank and the operator send the same bytes, so a rule refuses both or neither. If a first token may at least replace itself, the operator replaces it and spends with the new one. If only tokens that have never been used are refused, a new bank cannot follow its guide, and no working bank is protected.
So the lock-out needs a deliberate step that first counts its victims, and [the activation](an-activation-locked-banks-out.md) is that step.

**The tests.** `first_tokens_move_no_cash_before_version_5_either` is expected to fail. `the_status_names_what_the_operator_still_has_before_version_5` passes.
