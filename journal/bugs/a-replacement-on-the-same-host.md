# A replacement on the same host could not be finished

- **Topic:** The operator's tools and the manual

**Found by** a model that followed the operator's procedures from outside.

**How it showed.** The operator raised a host's `logs` to 2 and replaced the old replica with the new. Lowering the count again removed the newest node, which was now the voter, so `init` refused. The retired replica stayed in the topology.

**Cause.** A description gives counts and no names, and the manual did not say how to replace a replica on one machine.

**Fix.** Two `[[host]]` entries may share an address, and their nodes get distinct ports. The manual and the refusal now say to give the new replica an entry of its own. The behaviour of `init` is unchanged.

**Test.** `initializing::a_replica_is_replaced_on_its_own_machine_through_a_second_entry_for_that` follows that procedure.

**Cost.** The machine has two names in `hosts.toml`, and two lists of files to copy.
