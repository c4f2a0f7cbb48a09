# A rebuilt block that filled sooner refused good payments

- **Topic:** Rules of the chain

**Found by** a model that tested the core from outside. [The first fix for the order](a-rebuilt-block-reordered-senders.md) had caused it.

**How it showed.** With a low `blockGas`, a lifted denial made the rebuilt blocks fill two payments sooner. One of a wallet's 904 payments was refused with `nonce_gap`, though the one before it was final in the next block. The 49 after it fell too.

**Cause.** A block always takes its first record, even if its parent's leftovers have filled it. A transaction whose nonce had not been reached at its place was refused before anybody asked whether the block was full.
The random test of repeated losses had full blocks, but it checked only the order of what ran, and not that it all did.

**Fix.** In a full block such a transaction is queued, and keeps its place for the next.

**Test.** `a_rebuilt_block_that_fills_sooner_refuses_nothing`.

**What it costs.** Nothing.

The first form of that test passed without the fix, since its leftovers happened to end in the same block both times. It now tries forty shapes.
