# A standby took its own timeouts for distance

This bug is still open, and no fix has been tried. It costs only time.

**Found by** a model that cut builders off from the provers, one after the other.

**How it showed.** One builder lost the provers for 7 s, and another took over. When that one lost them 2 s later, the first ordered nothing, and the head stood for up to 13 s with proofs of 1 s.

**Likely cause.** A builder takes its own timeouts for round trips, and its stagger is five of those. The estimate falls only with new calls to provers, and a standby makes none while no job runs.
In the simulation it shows with one prover and not with two, whose answers after the cut outvote the timeout. Probing an idle prover while the estimate is high might end it.

**Test.** `a_standby_that_has_just_got_its_provers_back_takes_over_as_soon_as_any_other` is expected to fail. The wait there is 4.5 s, against 2.2 s without the first cut.
