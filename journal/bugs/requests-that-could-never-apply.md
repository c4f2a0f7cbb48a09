# A request that could never apply exited with 0

- **Topic:** Wallets

**Found by** a model that tested the fixes of the officers' rules from outside.

**How it showed.** `remove-confirmer` with a mistyped name, fees to the zero address, and a price with too short a hold time were all `pending`. They failed only at the approval.

**The cause.** When these acts became requests, only an admission kept its checks at the request.

**The fix.** Each act's check is a function that both the request and the approval call.

**The tests.** `a_request_that_cannot_apply_is_refused_at_once`.

**The cost.** A request that depends on another can be made only once that has been approved.
