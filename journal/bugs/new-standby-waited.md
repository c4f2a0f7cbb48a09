# A new standby waited 20 s for a twin that got nowhere

- **Topic:** Links and followers

**Found by** a model that tested legs and verifiers from outside.

**How it showed.** Both verifiers of a participant restarted, and the twin could not reach the log. The standby started after 20 s, which is longer than a proof. The manual says 5.4 s at most.

**Cause.** Until its twin had been ready once, a standby assumed that both were starting, and that it would be no sooner.

**Fix.** It waits that long only while the twin gets further along the hold list, or while the chain has no block yet. Otherwise it has its usual patience.

**Test.** `a_new_standby_waits_no_longer_than_any_other_for_a_twin_that_gets_nowhere`.

**Cost.** After a restart of both, a twin that loads its checkpoint for over 5 s wakes its standby, which uses memory until it stands by again.
