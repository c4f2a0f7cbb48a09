# A kept order bound the blocks before it

- **Topic:** Wallets

**Found by** a model that tried to break [the fix for rebuilt blocks](a-rebuilt-block-reordered-senders.md) from outside, across a real upgrade.

**How it showed.** Version 5 was activated with blocks of version 4 in flight, and a freeze then lost both kinds. A payment that had arrived just before its predecessor went from `success` to `nonce_gap`, and a deferred withdrawal jumped ahead.

**Cause.** An order lists only exceptions, and execution did not look at where it starts. So every transaction of the older blocks, which report no order, counted as having run on arrival. The simulation's chains are at version 5 from their first block.

**Fix.** An order binds no arrival before its start.

**Test.** `an_order_binds_nothing_before_its_start`.

**What it costs.** Nothing. Blocks of version 4 can still be reordered, as they always could.
