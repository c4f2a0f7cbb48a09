# The pending nonce missed a delegated wallet's creation

- **Topic:** Wallets

**Found by** a model that tested wallets from outside, with viem on its defaults and no fault.

**How it showed.** An EIP-7702 wallet deployed a heavy contract from its own code and at once paid. Its pending nonce was one too low, and the payment was refused with `nonce_used`.

**Cause.** The pending nonce counted each deferred transaction as one nonce. Code that runs as the account spends another for each contract that it creates.

**Fix.** The nonce of an account that has code waits until its own deferred transactions have run.

**Test.** `the_pending_nonce_counts_what_a_delegated_wallets_deferred_call_creates`.

**Cost.** Such a wallet's next send waits for a cut. Plain wallets never wait.

**Behind the hold list.** A transaction that waited for Harrowgate was still counted as one nonce, and nothing can run it until then. The read now fails with -32002 if the account has such a transaction, and its code has an instruction that
can create a contract as the account. Failing for any code would have stopped every EIP-7702 wallet from sending twice while Harrowgate is away. As it is, only those with such code must count their own nonces then.
Somebody else's call can spend their nonce too, but could as well come just after the read, so that only marks the reply stale.
The tests are `the_pending_nonce_counts_a_delegated_wallets_creation_behind_an_unjudged_leg` and `a_delegated_wallet_whose_code_creates_nothing_can_send_behind_an_unjudged_leg`.
