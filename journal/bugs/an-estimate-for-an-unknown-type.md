# An estimate answered for a type that the chain does not take

- **Topic:** Wallets

**Found by** a model that used the product as a scheme would.

**How it showed.** `eth_estimateGas` for a transaction of type `0x76`, whose one call would revert, gave the gas of an empty creation. The type and its list of calls were both ignored.

**Fix.** The one parser behind calls, estimates, fills, simulations and traces refuses any type but 0, 1, 2 and 4. Unknown fields are still ignored, as geth does, since clients add their own.

**Test.** `nothing_is_tried_as_a_type_that_the_chain_does_not_take`.
