# A `reopen` that was held up skipped the next review

- **Topic:** Restores and recoveries

**Found by** a model that tested recoveries from outside.

**How it showed.** `kestrel operator reopen` was retrying against a halted ledger. A second forced recovery undid a token's rotation, the waiting command opened the ledger at once, and the rotated token created an allocation.

**Cause.** The command named only the generation, which a forced recovery keeps. It also read what it was reopening only after its wait.

**Fix.** `Reopen` names the recovery. Harrowgate also says for how long it has been running since, and the command refuses a recovery that is younger than the command itself. Both are durations, so no two clocks are compared.
Making the operator type the recovery's number would be exact, but would break every runbook. A short time limit would refuse honest commands during an election.

**Tests.** `forcing::a_reopen_that_was_waiting_does_not_open_the_recovery_that_ends_its_wait`, and `version_3::the_review_of_one_recovery_does_not_reopen_the_next`.

**Cost.** A script that starts `reopen` more than a second before the recovered ledger runs must run it again.

**A lead that was dismissed** (argued, not run). `reopen` straight after `bootstrap` can be refused for the same reason, since `bootstrap` does not wait for the ledger to run. That is the rule at work: nobody can have reviewed a ledger that has yet to answer.
The documented order puts `kestrel operator updates` between the two, which needs the running ledger. The refusal changes nothing, and says to run the command again.
