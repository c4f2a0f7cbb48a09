# A recovery's number came from the operator's clock

**Found by** a model that tested recoveries from outside.

**How it showed.** After a recovery from a machine whose clock was an hour ahead, the next one left `kestrel_getRecovery` as it was, or lowered it. Update numbers repeated, and a later restore took the undone history.

**Cause.** The number was that machine's time. Only the terms of the replicas at hand put a floor under it, and they had missed the first recovery.

**Fix.** The number is the median of the replicas' clocks, raised past the deployment's `recovery.json` and past every history in the archive. A restored or forced replica is given its number in a file, and starts with that.
A restore no longer orders histories by this number alone. It stays a time, because the ledger's update numbers jump to a range that belongs to that second.

**Test.** `a_recovery_whose_clock_was_ahead_does_not_outnumber_the_next`.

**Cost.** `bootstrap` and `replica recover --force` wait up to 10 s for an archive that does not answer, and the latter must be able to write to the deployment's folder.
With no archive, `replica recover --config` still rests on the survivor's clock.
