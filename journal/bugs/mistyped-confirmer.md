# A mistyped `set-confirmer` stalled the chain

- **Topic:** The operator's tools and the manual

**Found by** a model that read the code.

**How it showed.** A wrong name or key made a participant that no verifier could sign for, so no block committed.

**Cause.** The command checked nothing.

**Fix.** Verifiers list their public keys in `/status`, and the command refuses unless a running verifier of that participant has the key.

**Test.** `the_operator_freezes_a_bank_changes_confirmers_and_rotates_a_token`.

**Cost.** With `--url`, or with the verifiers' ops ports out of reach, it needs `--unchecked`.
