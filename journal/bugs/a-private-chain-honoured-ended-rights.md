# A private chain honoured rights that had ended

- **Topic:** Wallets

**Found by** a model that tested a private chain with one wallet's key and one bank's. While every node was current, it learnt nothing beyond the stated leaks, except through one function of the devnet.

| How it showed | The cause | The fix |
| --- | --- | --- |
| An rpc node that reached only the log took a suspended wallet's send, and gave a dismissed auditor others' balances. | Rights were read with the freshness of a wallet's reads, which does without a peer that cannot be asked. An old answer costs a wallet only time, but an old right is a leak. | Rights need every block that any rpc node has shown. |
| For 5 s, a node that had lost Harrowgate pushed new payments' statuses to a dismissed auditor. | A subscription was judged by the node's head, and statuses come from the log, which is ahead of it. | A bank's or an auditor's subscription checks the head once for each batch of news. A check for each message would have limited it to one message a round trip. |
| `pay` never got a verdict for a suspended wallet. | The rights' rejection replaced `expired` and `nonce_too_low`, which are the only ones that last. | Those two come first. |
| A bank that was revoked and granted again had a gap in its feed. | The index skipped the wallets of a bank without its right. | It goes by the registration alone, and the right is checked at the read. |
| On a devnet, any wallet could run any contract's `receive()`. | The benchmark's `payAll` was listed, and it takes targets. | It is no longer listed. |

The tests of the first four, in `crates/rpc/tests/node/private/rights.rs`, fail without their fixes.

**The cost.** While Harrowgate and one rpc node are both away, a private chain takes no send. No payment could become final then anyway.

**What we had wrong.** The one test of a lagging node left its peers in reach, and read nothing that comes from the log.
