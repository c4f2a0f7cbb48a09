# A restore took the witnesses' silence for the chain's end

- **Topic:** Restores and recoveries

**Found by** a model that listed what the earlier fixes of restores had left open.

**How it showed.** With no follower running and no `--not-before`, an old copy of the archive was restored with only a warning. A group that ran on while cut off from the archive, the other group and the followers lost all of that time with no warning.

**Cause.** The command refused only a loss that some witness showed.

**Fix.** `kestrel restore --from-archive` needs `--not-before`, `--accept-loss` or `--drill`. Its refusal gives the time that each group can be restored to. `kestrel bootstrap` refuses folders that release 0.4.0 restored without the time, unless it is given `--accept-loss`.

Letting a running follower vouch for the end was rejected. Banks call Harrowgate directly, so it can acknowledge transfers that no follower hears of. Only somebody outside the cluster knows when it stopped.

**Test.** `only_the_operator_can_say_that_the_chain_ended_with_the_archive`. The other tests of restores now give a time in the year 2000, so that they still test the other witnesses.

**Cost.** A script that restored from the archive with neither flag now fails, and changes nothing.
