# `init` removed voters if the chain was bootstrapped from a copy of the folder

**Found by** a model that tested the operator's tools from outside.

**How it showed.** `bootstrap` ran from a copy of the operator's files. `init` on the original then removed four voters without asking, and both groups halted.

**Cause.** It skipped its check whenever its own `bootstrap.json` said that the chain was new.

**Fix.** It believes that file only if no replica answers that it has data.

**Test.** `initializing::voters_stay_although_the_chain_was_bootstrapped_from_a_copy_of_the_folder`.

**Cost.** Removing a replica from a chain that has not started can wait 5 s for hosts that are silent. If no replica can be reached at all, the file is still believed.
