# A good payment was refused for an earlier transaction that succeeded

- **Topic:** Rules of the chain

**Found by** a model that tested legs from outside, and by a benchmark in which 157 to 172 of 480,000 refusals had no cause.

**How it showed.** A wallet replaced a refused transaction with a heavy one, and sent a payment after it. The payment was refused for good with `earlier_transaction_refused`, while the heavy one was finalized.

**Cause.** A refusal blocks its sender until the state's nonce moves. A deferred transaction has taken its nonce, but has not moved it.

**Fix.** Under protocol version 3, a sender is not blocked while a transaction waits at its next nonce. That also covers one that waits for room in a block. If it then fails, it takes the later ones with it, as before.

Changing the rule in place would have stopped old blocks from deriving. So a new Raft command begins version 3, and Harrowgate puts an amendment on the next block that opens. It works that out from the head and the list,
so a lost block's amendment is issued again. New chains go the same way, so every test of a cluster crosses the change.
At first builders did not predict the amendment, which put a wrong prediction into the metrics of every new chain.

**Tests.** `version_3::a_second_attempt_that_is_deferred_ends_its_senders_block` runs both versions. `leaving_version_2` derives blocks that release 0.2.0 made under the old rule.

**Cost.** The upgrade takes a full stop, and the ledger's format is 3.
