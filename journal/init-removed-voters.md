# `init` removed voters if the chain was bootstrapped from a copy of the folder

**Found by** a model that tested the operator's tools from outside.

**How it showed.** `bootstrap` ran from a copy of the operator's files. `init` on the original then removed four voters without asking, and both groups halted.

**Cause.** It skipped its check whenever its own `bootstrap.json` said that the chain was new.

**Fix.** It believes that file only if no replica answers that it has data.

**Test.** `initializing::voters_stay_although_the_chain_was_bootstrapped_from_a_copy_of_the_folder`.

**Cost.** Removing a replica from a chain that has not started can wait 5 s for hosts that are silent. If no replica can be reached at all, the file is still believed.

**Still open.** That last case removes voters, and halts their group with nothing lost. `voters_stay_although_the_record_is_old_and_no_replica_can_be_reached` is expected to fail. No fix has been tried, for these reasons (argued).
The operator's folder is then byte for byte that of a chain which has not started, whose hosts may be changed freely, as in 0.2.0. Refusing both would break that. The nodes' data lies on other hosts, and the archive is optional and may be out of reach too,
so looking at either would only narrow the case.
