# A variable overrode `--cluster`

- **Topic:** The operator's tools and the manual

**Found by** a model that tested a treasury's work from outside.

**How it showed.** In a shell that was set up for the real chain, `operator close-day --cluster REHEARSAL` closed the real day, for good.

**Cause.** Any URL took the place of the cluster's file, even one from `HARROWGATE_URL`.

**Fix.** The command refuses the two together. Letting the flag win would have sent the real chain's `HARROWGATE_TOKEN` to the rehearsal.

**Test.** `a_variable_never_sends_a_change_to_another_chain_than_the_flag_names`.

**What it costs.** A script that gives both must drop one.
