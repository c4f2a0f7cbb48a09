# viem called a lost payment a success

- **Topic:** Wallets

**Found by** a model that tested the client packages, on real processes.

**How it showed.** With the package's transport at the node's own URL, a restore lost a payment while viem waited for it. The wallet's next payment took the nonce, and viem returned that one's receipt, with `success`.

**Cause.** A `null` receipt of a transaction that viem has seen is its cue to look for a replacement, and after a restore that `null` is true.

**Fix.** The transport remembers under which recovery number it showed each transaction. If the number has risen and the chain lacks the transaction, its receipt fails with `NotAccepted`.
A chain from `withDeadlines` or `kestrelWallet` also turns that search off. Stock viem at the node's own URL is as it was.

**Test.** "viem's wait takes no other receipt for that of a payment which a recovery has lost" in `tests/clients/sharing.test.ts`.
