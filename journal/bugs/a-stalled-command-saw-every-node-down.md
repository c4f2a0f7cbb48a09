# A stalled command saw every node down

- **Topic:** The operator's tools and the manual

**Found by** a model that ran the cluster tests while all their processes were stopped at random for up to 3 s.

**How it showed.** `kestrel status` said `STALLED`, and listed no node, although every node was running. `operator activate`, `ok-to-stop` and the operator's page use the same survey.

**Cause.** A node counts as down after 2 s without an answer, by the clock. If the asker's own machine stood still for that long, the limit had passed for every node at once.

**Fix.** The survey counts twenty ticks of 100 ms, so a stall of the asker costs one tick.

**Test.** `a_stall_of_the_asker_is_not_a_silent_node`.

**Cost.** On a starved machine, a node that really is silent is given longer than 2 s.
