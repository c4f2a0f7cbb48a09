# The page said more than it knew

- **Topic:** The operator's tools and the manual

**Found by** a model that used the operator's page in a browser.

**How it showed.** At a front it mixed two rpc nodes' figures. It said "Running" before it had asked anybody, and that deputies stood in during a stall. It gave 15 a second for 50, a balance for a mistyped address, and a completed "Committed by Harrowgate" for a refusal. A search for a block or a wallet was never repeated.

**Cause.** Each connection has its own rpc node. The rate divided 150 blocks by 10 s, whatever time they covered. The rest were sentences that left out a case.

**Fix.** A front puts the page's two calls to one node. The timeline says since when it is complete. Searches go on until they find something, and check an address's checksum. The other sentences are corrected.

**Cost.** One rpc node answers all of a front's `kestrel_getPipeline` calls.

**Tests.** `tests/page/statements.test.ts` and `every_connection_gets_the_pages_figures_from_the_same_rpc_node`.

**Later,** another such model saw "Time left to settle" stand at a healthy 11.5 s while Harrowgate was away. It now says "Unknown", which `tests/page/problems.test.ts` checks. The same change corrected three labels that ignored expiry or had no unit, and darkened the badges.
