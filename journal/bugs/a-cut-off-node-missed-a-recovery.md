# A cut-off rpc node served undone blocks after a forced recovery

- **Topic:** Wallets

**Found by** a model that tested the operator's tools from outside.

**How it showed.** An rpc node lost its links to the ledgers, and the operator forced a recovery that undid a withdrawal. The node stayed ready and called it `settled`, with only a stale mark. `kestrel status` showed that node's head as the chain's.

**Cause.** [A node that has lost Harrowgate](the-only-rpc-node-was-cut-off.md) asked others only whether they knew of a higher head. After a recovery the head is lower.

**Fix.** The question names the last recovery that the node has heard of. A peer that hears a later one says so, and the node then fails reads, and soon `/ready`, until it hears Harrowgate. `kestrel status` asks only ready nodes.

**What the first fix missed.** A model that tried to break it found that sends were still answered from the undone blocks, with a hash for refused bytes and `nonce_too_low` for a free nonce. They are now in doubt.
Polls of filters and new subscriptions make no check that can fail, so they had the same fault, and now get -32002.

**Test.** `a_node_that_has_missed_a_forced_recovery_calls_nothing_final`.

**Cost.** Such a node fails reads even if the recovery undid nothing.
