# An interrupted `kestrel bank` showed no command ID

- **Topic:** Banks

**Found by** a model that tested the banks' tools, as a lead.

**How it showed.** A change that was killed while it waited for its answer had printed nothing. It may have applied, and a rerun has a new ID, so it would apply twice. A change that ended in doubt did print its ID, so that half of the lead was wrong.

**Cause.** The ID was printed only with an error.

**Fix.** `bank` and `operator` print a new ID to standard error before they send the change. A handler for Ctrl-C was rejected, since it would miss a kill or a lost terminal.

**Test.** `a_change_that_is_killed_on_its_way_has_already_shown_its_command_id`. The test of a change in doubt now looks for its error's own words, which the new line does not have.

**Cost.** Each change without `--command-id` prints one more line. Standard output is unchanged.
