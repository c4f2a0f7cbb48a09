# A consent covered what nobody had seen

- **Topic:** Restores and recoveries

**Found by** a model that tested restores, and by one that read the code.

**How it showed.** An operator accepted that one rpc node was lost for good. The other was down too at the second run, the same flag covered it, and a withdrawal that it had recorded as refused was made. `--confirm-end` likewise vouched for whichever block the record ended with.

**Cause.** The flags named nothing, and Harrowgate did not know what had been accepted.

**Fix.** `--confirm-end` takes the last final block that the operator knows of, and counts only if the record reaches it. `--accept-lost-refusals` takes a digest of the gaps and of the record's end, which the refusal prints. Harrowgate compares that with its latest search before it reopens.

**What is left.** The flags still work with no value, and are then as blind as before, since the manual of `709bc6a5` gave them so and scripts have them. The manual and every message now give the named forms.
We also thought of having the leader remember what an earlier run had shown. That needs no new syntax, but it fails every script that runs the command once, and one that repeats it consents to anything all the same.

**Test.** `a_named_consent_covers_no_other_gap_and_no_earlier_end`.
