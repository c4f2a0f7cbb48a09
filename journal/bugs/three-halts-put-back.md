# Which tests catch three halts when they are put back

- **Topic:** Wallets

A model put each bug back behind a switch, in one build, and ran the tests of amendments. They all pass with no bug.

| Bug | What failed |
| --- | --- |
| [A backlog over its limit](a-backlog-over-its-limit.md) | Seed 20 of `seeds_finish_with_every_parameter_at_either_end_of_its_range`, with 221 transactions open for good, and five of the six tests in `scenarios::backlog` |
| [Shorter proofs and a shorter hold](shorter-proofs-and-a-shorter-hold.md) | Seed 12 of `seeds_keep_every_promise_while_the_operator_amends_the_rules`, and the new scenario `blocks_go_on_committing_when_proofs_and_the_hold_time_are_shortened_together`. Both stop at the wrong hold time, before any livelock. The seeds of extreme parameters never set a hold time, and pass. |
| [A distant prover and a new key](distant-provers-and-a-new-key.md) | `provers_that_are_far_from_harrowgate_learn_a_rotated_key`, on real processes. The simulation cannot catch it, since the limit is in the prover's network code, which the simulation replaces. |

One seed in thirty is luck: an earlier run of the same seeds, on older code, missed the first bug. So the scenarios are the guard. The first two bugs are now in `tests/planted-bugs`.
