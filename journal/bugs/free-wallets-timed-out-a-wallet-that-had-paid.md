# Free wallets timed out the heavy call of a wallet that had paid

- **Topic:** Rules of the chain

**Found by** a model that doubted the manual's list of what no system can do.

**How it showed.** Twenty new wallets each sent a heaviest call that would be refused, and so paid nothing. A like call from a wallet that had paid before then got `deferred_too_long`.

**Cause.** Each line served its senders in the order of their arrival. The argument that [no rule can help](free-refusals-crowd-out-new-wallets.md#what-no-rule-can-end) holds only for a victim that looks like the flood, and a nonce above zero tells the two apart.

**Fix.** From protocol version 7, senders that have never paid alternate in each line with those that have. So a crowd of either kind gets every second turn at most while the other kind waits. A ticket's parity says its kind, so nothing new is stored.
We argued against putting all that have paid first: one wallet's stream of paid calls would then have timed out every newcomer's deployment.
Our first version also let a sender that had just had its turn come second again, so that it ran twice in a row. An older test of turns caught that.

**Test.** `new_wallets_cannot_time_out_the_heaviest_call_of_a_wallet_that_has_paid`, and its mirror image.

**Cost.** A flood can still do it if each of its wallets first pays for a transaction, but then it is not free. A new wallet still looks like one of a free flood.
