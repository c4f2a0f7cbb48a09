# A stale `null` made viem call a refused payment a success

- **Topic:** Wallets
- **Overturned by:** [no-read-on-a-guess](../no-read-on-a-guess.md)

**Found by** a model that tested stock clients from outside, after [the first fix](viem-called-a-refusal-a-success.md).

**How it showed.** A withdrawal was refused, and the wallet's next payment took its nonce. One of three nodes behind a balancer lacked that block. viem called 3 or 4 of 40 such withdrawals a success when that node was cut from the log, and up to 2 of 40 when Harrowgate went away just after the commit.

**Cause.** The first fix compared the nonce with the node's own head. A node that cannot check its head marks its reply stale, which viem ignores, and viem then read the block at another node.

**Fix.** Such a node gives -32002 for an open transaction's receipt if it knows of a committed block that it has not read, or if the transaction is being refused while its sender has others open.
To fail every stale `null` would be simpler, but each stock wallet's wait would then end at any outage of Harrowgate.

**Test.** `a_node_that_may_lack_the_block_that_spent_a_nonce_gives_no_stale_null`.

**Cost.** During an outage, a wait for a transaction that is being refused ends with an error if its sender has others open. By reading, the stale `null` remains at a node that has heard neither the denial nor the commit, and finds no peer that has.

**What is left.** A model that tried the change showed that case. With one node hearing Harrowgate 2.5 s late and proofs of 0.5 s, viem called 19 and 16 of 120 refusals a success. With proofs of 5 s it called none so, but 69 of 120 waits ended with -32002.
`a_node_that_has_heard_neither_a_denial_nor_its_commit_gives_no_stale_null` is expected to fail. To hold such a call until the node can tell a cut from an outage, which takes 3 s, has not been tried.
