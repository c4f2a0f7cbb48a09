# The operator had the participants' keys

- **Topic:** Wallets
- **Overturned by:** [init-holds-no-secret](../init-holds-no-secret.md), which ends what stayed open

**Found by** two models that tested the officers' rules from outside, and the model that made [the first fix](one-officer-replaced-a-confirmers-key.md).

**How it showed.** With the deployment's folder alone, one officer could sign a mandate or a confirmation for a participant. A key that `init` had made for a later participant could also name its successor.

**The cause.** `init` made each participant's key by default, and kept it. The first fix distrusted only keys of genesis, and only when they named a successor.

**The fix.**

- Beyond loopback, `init` refuses to make a new participant's key.
- A key counts as its participant's own if the participant handed over to it, or two officers registered it. Once there are two officers, any other signs no mandate and no successor. That is a rule of protocol version 5, and [cannot begin sooner](first-tokens-work-before-the-activation.md).
- `operator approve` refuses a key that a verifier says came in its `keys.json`.

**What stays open.** A key that `init` has already made still confirms blocks, and a mandate or handover that it signed earlier stands. The participant and the operator produce the same signatures, so a rule can only refuse both.
That would stop the chain when the approver replaces its token, which must never be refused, or at an upgrade. A verifier could replace such a key by itself, but it has no way to give the new one to its twins that the operator cannot read, since the operator made their TLS keys too. Neither was built. `status` counts these participants.

**The tests.** `a_key_that_init_made_cannot_choose_a_participants_deputies`, `a_later_key_that_one_officer_registered_cannot_replace_itself`, `the_example_is_safe_and_survives_any_host` and `a_later_participant_that_has_its_own_key_is_left_alone`.
`keys_that_init_made_confirm_no_block_once_there_are_two_officers` is expected to fail.

**The cost.** A new deployment needs `participant make-keys` from each participant. Genesis does not say who made a key, so the officers register even such a key once, before it signs a mandate. The ledger has one more row.
