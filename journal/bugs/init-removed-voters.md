# `init` removed voters if the chain was bootstrapped from a copy of the folder

- **Topic:** The operator's tools and the manual

**Found by** a model that tested the operator's tools from outside.

**How it showed.** `bootstrap` ran from a copy of the operator's files. `init` on the original then removed four voters without asking, and both groups halted.

**Cause.** It skipped its check whenever its own `bootstrap.json` said that the chain was new.

**A first fix** believed that file unless a replica answered that it had data. With no replica in reach it still removed voters, since the folder is then byte for byte that of a chain which has not started.

**Fix.** `init` believes the file only if every replica answers that it is empty. Otherwise it cannot tell, so it asks the group as for any chain, and refuses unless each removed replica is named with `--lost`. The refusal prints that flag in full.

**Tests.** `initializing::voters_stay_although_the_chain_was_bootstrapped_from_a_copy_of_the_folder`, and `voters_stay_although_the_record_is_old_and_no_replica_can_be_reached`, which failed before. The first used to rename a host while nothing ran, and now starts the empty replicas for that.

**Cost.** Removing a replica from a deployment that has never run now takes `--lost`, and waits up to 10 s for silent hosts.
