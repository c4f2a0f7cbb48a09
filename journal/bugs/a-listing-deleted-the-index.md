# One listing deleted a node's index of wallets

- **Topic:** The archive and history

**Found by** a model that tested past state and listings from outside.

**How it showed.** After anybody called `kestrel_getTransfers` for the address `0xff…ff`, the node reported a malformed row, deleted its index and replayed the chain from genesis.

**Cause.** The store keeps its batch marks inside each table, after every key, and hid them only from a scan with no upper bound. That wallet's scan ended at 44 bytes of `0xff`, past the marks. A mark has no value, so it read as damage.

**Fix.** `Store::range` clamps both bounds to the end of the keys, so no caller's key reaches a mark in any table. The proposal was to clamp only the upper bound. The test's first failure was for a lower bound, with an upper one beyond the marks, and clamping one alone could have turned such a range backwards.

**Cost.** Two comparisons for each scan.

**Test.** `no_bound_that_a_caller_gives_reaches_the_marks`.
