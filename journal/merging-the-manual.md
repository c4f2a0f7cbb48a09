# Merging and cutting the manual

- **Topic:** Operating
- **Summary:** The manual has one page for each job, and leaves internals to the code's comments. It missed its target size.

## The problem

Every feature had brought a page of its own, so the manual had 56 pages and 638 KB. An operator who recovered a chain needed five of them. A model that reviewed release 0.5.0 proposed 26 pages and 490 KB, and five features had been added since.
The journal had 701 files in one folder. Only its index said which were overturned, and that index was kept by hand: it listed one bug twice, and lacked eight marks that the entries themselves had.

## What was done

| Step | Pages | KB |
| --- | --- | --- |
| Before | 56 | 638 |
| Join the pages that serve one job. The links grew. | 30 | 642 |
| Cut internals and tuning constants, and move [tables of single runs](figures-of-single-features.md) here. | 30 | 569 |
| Cut what another page says too. | 30 | 560 |

The target of 480 KB was **missed**. We had guessed that repetition was a large part, and it gave 9 KB. What is left is mostly reference: methods, fields, limits, formats and procedures, and 40 KB of generated tables. An earlier cut from 749 KB had already taken the easy part.
Shorter sentences would have saved more, but the manual's worst fault was sentences that only their author could follow.

A script listed each name in backquotes that the cut had removed from the whole manual. That showed fields of the bench's report and names of stored objects which were still needed, and they went back in.

## The journal

Bugs moved to `bugs/`, and decisions stayed where they were. A folder for decisions too would have changed 37 comments in the crates, some in the lowest, for no gain to a reader. Each entry now states its own topic and what overturned it, and a script writes the index from those lines.

## The tests of the limits

The table of [what no system can do](../docs/limits.md#what-no-system-can-do) named the test of each guarantee. In the order of its rows, they are:

1. `with_no_record_and_no_witness_of_the_last_blocks_reopening_needs_consent`, `a_restore_from_an_archive_that_missed_a_refusal_reopens_only_with_consent`
2. `replaced_hosts_that_never_paused_and_reach_no_witness_acknowledge_nothing`
3. `tests/clients/lost-replies.test.ts`
4. `a_send_that_a_drain_leaves_unanswered_is_not_run`
5. `a_mark_that_is_deleted_during_a_restart_beside_a_dead_replica_halts_three_with_no_loss`
6. `a_real_send_shows_funds_or_a_freeze_only_to_a_drawer_of_an_accepted_allocation`
7. `a_call_that_a_floods_first_wave_times_out_costs_nothing_and_delays_no_payment`, `a_call_that_paid_ones_time_out_costs_nothing_and_delays_no_payment`
8. `a_price_floor_from_a_crowds_refusals_costs_nothing_and_is_passed_at_its_stated_price`
9. `no_leg_settles_after_closes_by_even_if_that_passes_in_an_election`
