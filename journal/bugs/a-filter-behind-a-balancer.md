# viem's watcher lost events behind a balancer

- **Topic:** Wallets

**Found by** a model that tested wallets from outside, with no fault. [An earlier fix](filters-that-skipped-logs.md) had caused it.

**How it showed.** Behind a balancer that took two nodes in turn, viem's watcher got none of six events. On release 0.2.0 it got all six.

**Cause.** A missing filter had become -32000, on which viem installs a new one at the head. A node gave that code also for a filter that was alive at another node.

**Fix.** A filter's ID starts with 32 bits that name its node. Any other rpc node answers -32001, as release 0.2.0 did, and viem keeps the filter.

**Rejected.** Passing the poll on would have a node give out another's logs unchecked, and add a second place at which a reply can be lost.

**Test.** `only_a_filters_own_node_says_that_it_is_gone`.

**Cost.** An ID has 96 random bits in place of 127. While a filter's node is down, viem waits for it, until it returns or is removed from the deployment.
