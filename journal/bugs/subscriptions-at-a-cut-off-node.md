# Subscriptions at a cut-off node stayed open and silent

- **Topic:** Wallets

**Found by** a model that tested outages from outside.

**How it showed.** An rpc node was cut off from the other nodes, while wallets still reached it. It failed `/ready` and answered reads with -32002. But 45 s after a payment was final, all four subscriptions in the test were open and silent, and one of them had been opened 8 s into the cut.
A balancer does not move an open socket, so those wallets would have waited for as long as the cut lasted.

**Cause.** Reads check the node's freshness when they arrive. A subscription only waited for the next block, and nothing told it that none would come.
Polls of filters had the same fault: they were marked stale, which stock clients ignore, and gave `[]`. Harrowgate's own subscriptions already ended after 5 s.

| Option | Verdict |
| --- | --- |
| End subscriptions as soon as `/ready` fails | That takes only 3 s of lag, which every node has at once in an overload. All subscribers would be dropped with nowhere to go. It also turns a brief fault into a gap: viem subscribes again after 2 s and does not fetch what it missed, while a subscription that stays open skips nothing. |
| End them when no block has come for some time | Every stall of the chain would drop every subscriber. |
| Push heartbeats, and let the client decide | Ethereum's clients know no such message. |
| **End them when the node is behind, and has also got no block for 5 s** | Chosen. An outage of one group makes no node behind, and an overloaded node still gets blocks. |

These were weighed by reading the code and the clients, and only the last was built.

It leaves out a node that limps, getting a block every few seconds and falling ever further behind. So 30 s of being behind ends its subscriptions too, unless the node has found that no other rpc node keeps up.
A node that has missed a recovery ends them at once. The times are counted in ticks of the node's own timer, so a paused process does not drop its subscribers on waking, before it has tried to catch up.

One task decides for the whole node, and each subscription waits on its flag, so a subscriber costs no timer. A poll of a filter now fails as any other read does.

**Tests.** `stranded` in `crates/rpc/tests/node` has six subscriptions of all kinds at a node that loses Harrowgate, loses the log or misses a recovery. All three timed out after 60 s before the fix. The outside test now finds none of its four silent.

**Cost.** A subscriber hears nothing for about 9 s: 1 s until the node asks its peers, 3 s until it counts as behind, and 5 s of patience. If both groups are down, every node counts as cut off, and all subscriptions end.
