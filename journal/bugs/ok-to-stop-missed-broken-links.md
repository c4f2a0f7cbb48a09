# `ok-to-stop` passed, and stopping that host stopped the chain

- **Topic:** The operator's tools and the manual

**Found by** a model that tested maintenance from outside. Another, which tested the operator's tools, found the old topology.

**How it showed.** The command passed with a link cut between the log's two followers, or between the builder and the verifier that stayed. It also passed with every certificate expired, and with a voter whose topology lacked another voter.

**Cause.** It counted ready nodes, and nothing between them. Those links are idle, or already open, until the stop needs them. `replica replace` looked only at the leader's topology.

**Fix.** Each node that stays now tries a new connection to each node that it may have to call, which finds all four causes at once. Reporting the links that are in use would have missed the idle ones.
A newcomer gets no vote while a running voter does not list it.

**Tests.** `ok_to_stop_waits_for_an_idle_link_between_the_nodes_that_stay`, and in `crates/raft`, `a_newcomer_gets_no_vote_while_a_running_voter_has_an_old_topology`.

**Cost.** The command takes a few seconds longer beside a silent host. It also waits for a link that the chain could do without, unless one end is named with `--gone`.
