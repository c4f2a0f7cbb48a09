# An audit forgot what it had not checked

- **Topic:** The operator's tools and the manual

**Found by** a model that read the audit's code.

**How it showed.** An rpc node was away during one audit, which said "Not checked". It then served a false block from that period, and the next audit said that every promise was kept.

**Cause.** The point had one block for everything, and the next audit asked each node only for later ones. A node that merely lagged was passed over in the same way, with no word.

**Fix.** The point says how far each rpc node was checked, and the next audit goes on from there. Leaving no point would have made every audit longer for as long as one node is down.

**Test.** `the_next_audit_checks_the_blocks_that_an_rpc_node_did_not_serve`.

**Cost.** One more read of Harrowgate for each block that is caught up on. A node is known by its URL, so one with a new URL is checked from the last point.
