# A cancellation succeeded although the deposit was claimed

- **Topic:** Banks

**Found by** a model that tested banks' commands from outside.

**How it showed.** `bank cancel-deposit --wait` exited with 0 when a claim in flight took the deposit. A script would have credited its customer for cash that had gone.

**Cause.** The command waited until the deposit was no longer closing, and did not look at how it had ended.

**Fix.** It fails if the deposit was claimed.

**Test.** `waiting_for_a_cancellation_fails_if_the_deposit_is_claimed`.

**What it costs.** A script that reads the state from the output must now allow for the exit code.
