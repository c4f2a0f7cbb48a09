# `init` put back an archive's old URL and window

- **Topic:** The operator's tools and the manual

**Found by** a model that tested the operator's tools from outside.

**How it showed.** After the archive was moved in the nodes' configs, an `init` that added a prover named the old archive in all eight again, and said nothing.

**Cause.** The description's `[archive]` always won over the node's config.

**Fix.** `init` refuses, before it writes anything, to replace a config's archive or to add a node with none beside peers that have one. `--change-archive` tells it to. Keeping the config's value instead would have given each new node the old archive.

**Test.** `an_archive_that_was_changed_in_a_nodes_config_is_not_put_back`.

**Cost.** A change of `[archive]` in the description needs the flag.
