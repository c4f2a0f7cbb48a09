# A call of a contract that a factory was about to make was estimated as a payment

**Found by** a model that tried to break the fix for estimates in an outage.

**How it showed.** With Harrowgate paused, a wallet deployed through a CREATE2 factory, and then called the new address. The estimate was 21,350 in place of 43,247, so the call ran out of gas and paid.

**Cause.** Only an estimate that runs code waits for its sender's earlier transactions. Whether the callee has code was asked of the very state that lacked them.

**Fix.** A request with data counts as running code, unless it is for the gateway.

**Test.** It has none yet. The finder's script now gets -32002.

**Cost.** In an outage, a payment with a note in its data cannot be estimated behind its sender's waiting transaction. A payment with no data to such a contract is still estimated at 21,000.
