# A consent covered what nobody had seen

- **Topic:** Restores and recoveries

**Found by** a model that tested restores, and by one that read the code.

**How it showed.** An operator accepted that one rpc node was lost for good. The other was down too at the second run, the same flag covered it, and a withdrawal that it had recorded as refused was made. `--confirm-end` likewise vouched for whichever block the record ended with.

**Cause.** The flags named nothing, and Harrowgate did not know what had been accepted.

**Fix.** `--confirm-end` takes the last final block that the operator knows of, and counts only if the record reaches it. `--accept-lost-refusals` takes a digest of the gaps and of the record's end, which the refusal prints. Harrowgate compares that with its latest search before it reopens.

**The flags with no value** at first stayed as blind as before, since the manual of `709bc6a5` gave them so. But that manual has the operator run the command, check what it says, and run it again with the flag.
So the command now keeps what it last showed in the deployment's folder, and a flag with no value stands for that. Keeping it at the leader would lose it in an election, and let one operator's run vouch for another's.
Removing the bare forms would have broken every documented script. This breaks only one that gives the flag at its first run, and does not repeat it.

**Tests.** `a_named_consent_covers_no_other_gap_and_no_earlier_end`, and `a_consent_with_no_value_covers_only_what_the_last_run_has_shown`.
