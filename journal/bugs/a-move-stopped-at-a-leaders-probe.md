# A move to a place that had been filled stopped at a leader's probe

- **Topic:** The archive and history

**Found by** a model that tested the operator's tools, on real processes.

**How it showed.** The manual lets an operator fill the new place with another tool first. `archive move` then failed with "the two places differ in log/probe/log-1-drops", and suggested `--accept-loss`.

**Cause.** A leader replaces its probe before each drop. The move left out the archive's top folder of probes, but not those of the log and the ledger.

**Fix.** It leaves out every folder of probes. A probe is written anew before it is looked for.

**Test.** `an_earlier_copy_may_have_probes_that_a_leader_has_since_replaced` in `crates/archive`.
