# A participant's old key came back, and nobody had been warned

- **Topic:** Restores and recoveries

**Found by** a model that tried suspected holes on real processes. We found the third form while fixing the first.

**How it showed.**

- With the archive away, `participant use-key` exited with 0 (2 of 2). With a healthy archive, a restore just after its answer had the replaced key again (3 of 3). The officers' commands answer `not_archived`.
- With an empty file named `devnet.json` in the operator's folder, `reopen` skipped its check of keys, and a verifier with only the old key confirmed a payment (2 of 2).
- The approver's removal of a participant did not wait for the archive either.

**The causes.** Each way of ending a secret had its own wait, and `use-key` had none. It also skipped its call if Harrowgate had the key already, so a repeat could not have waited. An approval waited only if its request *set* a key.
And the command told the ledger whether the chain was a devnet.

**The fix.** One type, `Uploads`, does the waiting for every such answer and its repeat. An approval is judged by the result of the act that it approves. The ledger reads from its own genesis whether it is a devnet.

**What was not taken.** The ledger could ask the verifiers for their keys itself, where it now checks that the command has brought one for each participant. But the operator writes the topology that says whose verifier a node is, so that would stop no dishonest operator.
It would also make every review wait for each participant to run the newest release.

**The cost.** `use-key` takes one upload longer, and fails after several seconds while the archive is away.

**What is left.** A genesis of release 0.3.0 or earlier does not say whether it is a devnet's. We first reviewed all those as deployments, but an old devnet then could not reopen at version 5. So for them the caller's word still waives that version's check of tokens, though never the check of keys.

**The tests.** In `carrying_over::keys`: `no_key_works_that_was_replaced_while_the_archive_was_away`, `reopen_refuses_while_no_verifier_of_a_participant_shows_its_key` and `the_removal_of_a_participant_is_answered_only_once_the_archive_has_it`.
