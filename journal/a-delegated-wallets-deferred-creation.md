# The pending nonce missed a delegated wallet's creation

**Found by** a model that tested wallets from outside, with viem on its defaults and no fault.

**How it showed.** An EIP-7702 wallet deployed a heavy contract from its own code and at once paid. Its pending nonce was one too low, and the payment was refused with `nonce_used`.

**Cause.** The pending nonce counted each deferred transaction as one nonce. Code that runs as the account spends another for each contract that it creates.

**Fix.** The nonce of an account that has code waits until its own deferred transactions have run.

**Test.** `the_pending_nonce_counts_what_a_delegated_wallets_deferred_call_creates`.

**Cost.** Such a wallet's next send waits for a cut. Plain wallets never wait. A transaction that waits for the hold list is still counted as one nonce, since failing there would stop these wallets from sending while Harrowgate is away.
`the_pending_nonce_counts_a_delegated_wallets_creation_behind_an_unjudged_leg` shows that, and is expected to fail.
