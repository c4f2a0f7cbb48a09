# After an overload, a send in order was told that it was early

- **Topic:** Wallets

**Found by** a test that failed in CI now and then, for what looked like the opposite reason.

**How it showed.** `after_an_overload_a_send_behind_a_missing_nonce_is_turned_away_and_one_in_order_is_not` sometimes got `already known` where it expected a hash.

**Cause.** There were two mistakes, which mostly hid each other. The tests' `resend` sent until an answer was no doubt, threw that answer away, and sent once more. So new bytes that were accepted were then rightly called a repeat, and that was the failure.
The test passed only when the discarded answer was `busy`, and that `busy` was the product's bug. For 30 s after an overload, a node judged whether a nonce left a gap from what it had read of the log.
A wallet that sent its next nonce as soon as the last was accepted was ahead of that, and was told to send its earlier nonces first.

**A wrong guess.** The failure was first read as a node that said `busy` and appended the bytes all the same. It never did.

**Fix.** A node already reads the log to its end before it turns a send away. It now looks at the gap again after that, and goes on with the send if the gap has closed. `resend` returns the answer that it waited for.

**Test.** The same test, which now holds the node's feed back for a moment, and failed with `busy` before the fix.

**Cost.** Such a send waits for one reading of the log, as its `busy` did.
