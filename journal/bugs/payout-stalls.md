# One fault stopped the whole payout run

- **Topic:** Wallets

**Found by** models that tested wallets from outside. The limit on the price was read from the code.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With one of two nodes frozen behind a round-robin balancer, no payment was made in 60 s. | A failed request started the step again, so its second request always met the frozen node. | The calls that got no answer are made again, up to eight times. |
| With the archive away, one payment that was not accepted held up all others. | Its status was -32002, and one error ended the step. | A status or receipt that a node cannot give is no news of that copy alone. A copy that was turned away is looked up only if no other ran. |
| An amount of `2.5 * 10**18` through `Store.add` killed every worker at each start. | Only the range was checked. | `add` checks the types. Such a row in an older file fails with `invalid_terms`. |
| A worker that was paused inside a write made the others exit after 60 s. | A locked file was a fatal error. | They log it and wait. |
| A minimum price above 100 gwei was never offered. | The suggestion was capped. | The worker pays what the node suggests. It already trusts the node for its receipts. |

None of this can pay twice, because only a final receipt moves a payment from its nonce.

**Tests.** `tests/payout/test_bad_replies.py`, and `test_a_program_cannot_add_terms_of_the_wrong_type`.

**Cost.** While one node of two is frozen, each request can still take the whole timeout. A paused worker that holds the file's lock holds up the others until it goes on or is killed.
