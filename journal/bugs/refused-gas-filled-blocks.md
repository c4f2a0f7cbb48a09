# Refused transactions filled blocks with gas that nobody paid for

- **Topic:** Rules of the chain

**Found by** a model that tested legs from outside.

**How it showed.** Two wallets sent small transactions that burnt 16 million gas in microseconds, and were then refused. Every 1,940 made a full block, which needed a proof and a second of its own. Other wallets waited 42 s in place of 17, and the flood paid nothing.

**Cause.** A refused transaction's gas counted towards `blockGas`. Version 1 limited that gas for each sender, and version 2 dropped the limit but kept the count.

**Fix.** Under protocol version 3 that gas does not count. The work meter already bounds the time that it takes. Refused bytes and legs still count, since they bound a block and the hold list.
Charging the gas to the sender's allowance at the rpc node would have left the hole open to many wallets.

**Test.** `version_3::gas_that_nobody_pays_for_fills_no_block`.

**Cost.** It needed [the new version](blocked-behind-a-deferred-retry.md).
