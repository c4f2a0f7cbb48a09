# A push took back a final status

- **Topic:** Wallets

**Found by** a model that tested fronts and stock clients from outside.

**How it showed.** A socket read `finalized` at a front, and seconds later was pushed `unknown`, `accepted` and `proposed` for the same hash.

**Cause.** The front moved reads away from an rpc node that lagged, but went on relaying its pushes.

**Fix.** A session says when its node begins to lag. Subscriptions to blocks then move, and those to statuses end. Dropping the late pushes instead would have broken the promise of every change.

**Cost.** A subscriber to statuses must subscribe again whenever its node lags by half a second. A push can still be that much later than a read.

**Tests.** `a_node_that_has_lagged_pushes_no_open_status_after_the_front_has_shown_the_final_one`.
