# `recover --force` forecast from one replica's log, and elected an older one

- **Topic:** Restores and recoveries

**Found by** a model that tested the operator's tools from outside. The model that fixed it found the second and third forms by reading.

**How it showed.** A replacement was interrupted, so the newcomer had every entry and no vote. One voter lagged, one lost its disk and one died. The command said that it would go on from the newcomer's log, and warned of no loss.
It then elected the lagging voter, and 0 of 7 acknowledged allocations were left.

A second form needs no interruption. Of five replicas, one missed a whole replacement, two lost their disks and two died, one of them the replaced one. The lagging replica and the two empty ones were a majority of the
former voters, so it raced the new voter for election. It won in one run of five: 0 of 14 allocations were left, and the command exited with 0.

Third, a replica of another identity was counted, and its log compared, although the others refuse its votes.

**Cause.** The survey took the newest log among the listed replicas for the winner. But a candidate needs a vote to stand, and asks only the voters that its own log names.

**Fix.** The survey now works out who can win. The command refuses if the newest log is on no voter, or if an older log names a running majority of which none holds more. It names the steps of a forced recovery from the newest log,
which makes voters of whatever the topology lists. It refuses replicas of different identities before any forecast. A listed replica that does not answer is said to be one that may hold more, even if it has no vote.
The voting rules and the calls between nodes are unchanged.

**Not done.** Making every candidate ask the running non-voters would stop the loss, but the group would then elect nobody.

**Tests.** `halting::recover_refuses_to_pass_over_a_newcomers_log_and_the_way_that_it_names_keeps_it`, which failed before, and follows the advice in both groups. `halting::recover_names_a_replica_of_another_identity_and_goes_on_once_that_is_empty`.
`admin::halt::tests` has retired replicas, joint memberships and the second form.

**Cost.** Such a group has to be stopped and forced with `--config`. That also holds if the newcomer is ahead only by idle entries, and for a retiring leader that alone has the entry which retires it, although that could have won.
