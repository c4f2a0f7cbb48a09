# Payments were shed with the large sends that shared their append

- **Topic:** Wallets

**Found by** the model that fixed [the gaps in batches](a-full-log-left-gaps-in-a-batch.md), by reading. It was shown only in a test.

**How it showed.** One wallet's payment was shed beside another's large transaction, when the log had no more room for large ones.

**Cause.** The log judges an append by its average size, and a node puts all clients' sends into one.

**Fix.** If the log turns away an append that has transactions of both over and under 512 bytes, the node sheds the senders of the large ones, and tries the rest again.

**Test.** `a_payment_is_not_shed_for_sharing_an_append_with_a_large_transaction`.

**What it costs.** One more call to a full log for such an append.
