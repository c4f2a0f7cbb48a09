# A later send of a batch changed why an earlier one was rejected

- **Topic:** Wallets

**Found by** a model that compared batches with their calls made alone. Release 0.4.0 has it too.

**How it showed.** A batch had a payment that its wallet could not afford, and then one with the same nonce that it could. The first got `nonce_pending`, where alone it gets `insufficient_funds`.

**Cause.** A send that fails against the node's state is judged again once the node has read the whole log. Only its sender's higher nonces waited for that. So the second payment was appended first, and took the nonce.

**Fix.** All of that sender's later sends in the batch wait, whatever their nonces.

**Test.** `a_later_send_of_a_batch_does_not_change_why_an_earlier_one_is_rejected`.

**Cost.** Those sends wait for one more round trip to the log.
