# An `init` just after `bootstrap` added a voter

- **Topic:** Restores and recoveries

**Found by** a test of release 0.3.0, which had to wait between the two commands.

**How it showed.** A replica that `kestrel init` listed just after `kestrel bootstrap` had returned was a voter from the start, though it might never run. The group then tolerated fewer failures than it seemed to.

**Cause.** The command only stored an order. The first member read its voters from its own topology a moment later, and that file is reloaded. A forced start did the same after it had asked the other replicas.

**Fix.** The command sends the replicas that it saw running, and the first member stores them with the order. A forced start takes the replicas that answered it.

**Rejected.** Having the command wait for the group to start would still leave the race to a member that is killed in between.

**Tests.** `a_replica_that_the_operators_command_did_not_see_gets_no_vote`. `recover_refuses_to_pass_over_a_newcomers_log_and_the_way_that_it_names_keeps_it` has lost its wait. It also checks that the advice of `recover` names `--without-harrowgate`
when both groups have halted, without which its third step failed after 15 s.
