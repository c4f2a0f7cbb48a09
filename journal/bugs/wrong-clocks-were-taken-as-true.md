# A restore, empty replicas and quick reboots took wrong clocks as true

- **Topic:** Restores and recoveries

**Found by** two models that tested restores and maintenance from outside.

**How it showed.** With clocks 8 hours ahead, a restore expired an allocation that had an hour to live. So did a power cut after which empty newcomers started first. Eight quick reboots put the time 48 s ahead, though a true source answered.

**Cause.** Three shortcuts skipped the outside clock. A missing file `clock` counted as an operator's word, a replica with no dated entry took its group for new, and a step of under 10 s asked no source.

**Fix.** A group counts as new only to the process that founded it, or to a replica that has rejoined and still finds no dated entry. The bootstrap of a restore sends the operator's time, which a replica now takes from the start of its process.
Sources that answer can veto a short step.

**Tests.** In `crates/raft`: `restored_tables_are_no_word_for_the_wall_clocks`, `replicas_with_no_entries_do_not_take_their_group_for_new` and `with_a_source_quick_reboots_do_not_add_up`.
`each_reboot_adds_at_most_ten_seconds_to_the_lead_of_the_time` had required the wrong time beside a true source. It keeps its figures, with no source.

**Cost.** An upgrade from 0.1.0, or deleting the files `clock`, now needs a source or `confirm-time`. A short step waits up to 4 s for a silent source. With no source each reboot can still add 10 s, since that looks just like an outage.
