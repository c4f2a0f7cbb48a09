# A watcher lost its filter in a rolling restart

- **Topic:** Wallets

**Found by** a model that tested [the earlier fix](ethers-heard-no-events-behind-haproxy.md), on real processes.

**How it showed.** Behind the shipped HAProxy configuration, a stock watcher that began while one rpc node was down heard 0 of 10 later events, and ethers reported no error.

**Cause.** The configuration hashed a client's address over the nodes that were up. The filter was made at the other node, and every poll went to the client's own once that was back.

**Fix.** An rpc node passes a call about another node's filter on to that node, over the session that fronts use. So the cursor still moves only for a reply that has left, and a reply that a limit withholds still ends the filter. The configuration is as it was in the last release, and any balancer will do.

| Other option | Why not |
| --- | --- |
| A stick table by address | It is rewritten while the client's node is down, which strands the older filters. |
| Random balancing | No watcher starves, but half of all polls fail. |
| One call between the nodes for each poll | A reply that was lost between them would skip events. |

**Tests.** `another_node_passes_a_poll_on_also_after_the_filters_own_has_restarted` and `so_does_one_whose_poll_another_node_has_passed_on`, in `crates/rpc/tests/node`.

**Cost.** Such a poll takes one more round trip, and an rpc node's certificate may now open a front's session. Polls still fail while the filter's own node is down, or runs an earlier release.
