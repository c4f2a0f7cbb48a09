# Nothing warned that a shared contract's customers can spend each other's cash

- **Topic:** The operator's tools and the manual

**Found by** a model that read the code.

**How it showed.** It was not run. If a contract is a deposit's wallet or an allocation's drawer, any customer who can make it call the gateway with that ID spends the cash.

**Cause.** Harrowgate sees only the gateway's caller, as it should. The manual did not say what follows from that.

**Fix.** `docs/chain.md` says that such a contract must itself check whose each deposit and allocation is.

**Test.** None: this is a change to the manual.
