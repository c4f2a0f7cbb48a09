# A standby took its own timeouts for distance

- **Topic:** Rules of the chain

[The table of jobs](../a-table-of-jobs.md) ended this bug: every builder times its own posts, and only answered ones count. Before that, one fix was tried and not kept.

**Found by** a model that cut builders off from the provers, one after the other.

**How it showed.** One builder lost the provers for 7 s, and another took over. When that one lost them 2 s later, the first ordered nothing, and the head stood for up to 13 s with proofs of 1 s.

**Cause.** A builder takes its own timeouts for round trips, and its stagger is five of those. The estimate falls only with new calls to provers, and a standby makes none while no job runs.
In the simulation it shows with one prover and not with two, whose answers after the cut outvote the timeout.
Two other faults leave the estimate high too, with proofs so short that a standby never asks after one. After a slow link had healed, the wait was 4.5 s with one prover. With one of two provers dead, it was 5.2 s. The usual wait is 2.2 s.

**Tried.** While its estimate was over 60 ms and no recent call had been answered, a builder timed one more call every 250 ms, to each answering prover in turn. That call changed nothing else that it knew of the prover.
The test below passed, and in both other cases the wait fell to 2.2 s, with up to four provers.

It was not kept, because `a_block_that_started_on_one_prover_gets_a_second_once_one_is_spare` then failed. When dead provers returned, the lead and a standby each ordered a copy of one block, 40 ms apart, so that it had three provers.
In the 24 runs of [the backlog bug](honest-builders-proved-a-backlog-twice.md), 189 blocks were proved more than once, against 139, with the same waits.
The inflated stagger probably keeps standbys out of the lead's way after provers have failed, so a fix must also end that race. We did not try that, and ran this attempt only in the simulation.

**Test.** `a_standby_that_has_just_got_its_provers_back_takes_over_as_soon_as_any_other` now passes. The wait there was 4.5 s, against 2.2 s without the first cut.
