# A call of a contract that a factory was about to make was estimated as a payment

- **Topic:** Wallets

**Found by** a model that tried to break the fix for estimates in an outage.

**How it showed.** With Harrowgate paused, a wallet deployed through a CREATE2 factory, and then called the new address. The estimate was 21,350 in place of 43,247, so the call ran out of gas and paid.

**Cause.** Only an estimate that runs code waits for its sender's earlier transactions. Whether the callee has code was asked of the very state that lacked them.

**The first fix** counted a request with data as running code. A payment with no data to such a contract was still estimated at 21,000, and that fix had no test.

**Fix.** One rule now says whether a transaction may run code, and it is applied to the sender's waiting transactions as well as to the request. If one of those may, the node cannot tell what even a plain payment needs, and answers -32002.
The rule covers a factory that is called with no data, a call that was queued until a waiting payment filled its gap, and a `claim` by a wallet with an EIP-7702 delegate, whose code the gateway runs when it pays.
Transactions that have run, or that lie beyond a gap in the nonces, do not count.

Reading the callee's code for opcodes that create or call would have spared senders of simple tokens. It was not tried, since most real tokens are proxies, which call.

**Tests.** In `estimating` of `crates/rpc/tests/node`, `a_payment_to_what_its_senders_waiting_call_of_a_factory_will_make_is_in_doubt` and `a_payment_to_what_a_delegated_wallets_waiting_claim_will_make_is_in_doubt` ask with and without data.
Both got 21,000 before the fix. `a_payment_is_estimated_behind_its_senders_waiting_payments_and_legs` shows what is still answered.
One case of `without_the_hold_list_only_what_accepted_transactions_can_change_is_in_doubt` expected an estimate for a payment behind its sender's token transfer. It now expects -32002, and a new case expects the estimate for another sender.

**Cost.** In an outage, a wallet whose call of a contract waits must name the gas of its payments too. So must one whose payment with a note in its data waits.

**What an attempt to break it found.** Every read of a pending nonce decoded its sender's waiting transactions, on the thread that serves all such reads. Only an estimate does that now, on a worker.
And a waiting payment counted as plain although its payee's own creation or delegation waited too. `a_waiting_payment_counts_as_running_code_if_the_creation_of_its_payee_waits_too` and its twin for a delegation test that.

An estimate still leaves out other senders' waiting transactions, unless one deploys or delegates the callee directly. Counting them would let any wallet stop every estimate in an outage, and such a transaction can as well arrive just after the estimate.
That is still open. `an_estimate_allows_for_a_payee_that_another_senders_waiting_call_will_make` and `an_estimate_allows_for_a_waiting_delegation_that_was_sent_to_another_account` are expected to fail.
