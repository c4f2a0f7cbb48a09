# A recovery's number came from the operator's clock

- **Topic:** Restores and recoveries

**Found by** a model that tested recoveries from outside.

**How it showed.** After a recovery from a machine whose clock was an hour ahead, the next one left `kestrel_getRecovery` as it was, or lowered it. Update numbers repeated, and a later restore took the undone history.

**Cause.** The number was that machine's time. Only the terms of the replicas at hand put a floor under it, and they had missed the first recovery.

**Fix.** The number is the median of the replicas' clocks, raised past the deployment's `recovery.json` and past every history in the archive. A restored or forced replica is given its number in a file, and starts with that.
A restore no longer orders histories by this number alone. It stays a time, because the ledger's update numbers jump to a range that belongs to that second.

**Test.** `a_recovery_whose_clock_was_ahead_does_not_outnumber_the_next`.

**Cost.** `bootstrap` and `replica recover --force` wait up to 10 s for an archive that does not answer, and the latter must be able to write to the deployment's folder.

**With no archive,** `replica recover --config` still rested on the survivor's clock, if that survivor had missed the earlier recovery. The command cannot do better, since it may run with every node stopped, and nothing on its host knows the
number. So the forced start now asks. Its own group's terms show any recovery that they took part in. And each replica records the other group's number, which it hears twice a second, and a majority of those are asked.
A missed history has used update numbers for an unknown time, so the new number is a day beyond it. A file beside the survivor's config was rejected, since it would help only if both recoveries ran on one host.

`with_no_archive_a_survivor_that_missed_a_recovery_still_outnumbers_it` was expected to fail. It read the number after the command, and now reads it after the start, before which no client can see it. It also takes the archive out of the
configs, and starts the log late.

**Cost.** With no archive, a forced start waits until most replicas of the other group run. With one, it waits up to 5 s. If every disk that has heard a number is lost, nothing can know it.
