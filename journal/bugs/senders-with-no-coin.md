# Senders with no coin filled memory during an outage

- **Topic:** Admission and load

**Found by** a model that tested the public ports from outside.

**How it showed.** While Harrowgate was away, one client got 379,000 sends with random signatures accepted in 20 s. Each was refused later, and left a tombstone in every follower for good.

**Cause.** While execution waits, the check of funds is left out, since they may be among the transactions that have yet to run. The allowance for refusals is each sender's, and any signature recovers to a new sender.

**Fix.** Senders that have neither a balance nor a spent nonce share one allowance at each node: 256 units, restored at 0.75 a second. Past it the answer is `in doubt`. A wallet that somebody has paid to make keeps its own allowance.

**Rejected.** `busy` would break the promise that Harrowgate's absence does not close admission.

**Tests.** `senders_with_no_coin_share_one_allowance_while_execution_waits` in `crates/rpc/tests/node`, where all 600 were accepted without the fix.

**Cost.** During an outage, a new wallet whose funding has not run may have to send again until Harrowgate is back.
