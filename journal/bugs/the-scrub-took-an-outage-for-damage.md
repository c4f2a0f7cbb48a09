# The history's scrub took the end of an outage for damage

- **Topic:** The archive and history

**Found by** a model that tested the cluster from outside, under random faults.

**How it showed.** In 3 of 12 outages of the archive, `HistoryDamaged` fired for up to 8 s as it came back, and `status` named healthy objects as lost. The remedy for that alert deletes history.

**Cause.** The scrub blamed an object that failed twice while the archive answered. But after one failure reads fail untried until a probe passes, so its second try never reached the archive.

**Fix.** An answer from the archive lets reads through at once, and a read that was not tried is never blamed on its object. Nor is one after which the archive is silent.

**Test.** `the_scrub_takes_no_outage_for_damage_just_as_it_ends`.

**Cost.** One more request to the archive for each object that cannot be read.
