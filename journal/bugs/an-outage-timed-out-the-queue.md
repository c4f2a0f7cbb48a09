# An outage of the log refused a call that had never had a turn

- **Topic:** Rules of the chain

**Found by** a model that tested outages from outside.

**How it showed.** On an idle chain a wallet sent a heavy call and three payments, and the log's replicas died for 32 s before the next cut. The call got `deferred_too_long`, and the payments fell with it.
After an outage of 20 s all four were final.

**Cause.** The queue's 30 s ran on the log's timestamps, which go on through an outage. The first cut after it expired the queue before it gave any turn. An early nonce had the same fault, which nobody had
reported: it got `nonce_gap` although its predecessor could not have been appended.

| Option | Verdict |
| --- | --- |
| Give turns before expiring | It saves a lone call, but not calls that need several cuts, nor an early nonce. |
| Count cuts in place of time | Exact, but every queued transaction needs a new field, in checkpoints and in the digest, and those queued at the upgrade have none. |
| Restart every wait after an outage | A log that fails every 20 s would never time anything out. |
| **Count the time between two records as at most one interval** | Chosen, for protocol version 4. The budgets for heavy work already did so. |

Only the last was built. The cross-block state lists the outages that its oldest queued transaction has lived through, and is as before while there are none. Each outage counts as one interval,
so the list has at most `carryMs` ÷ the interval entries.

**Tests.** The first four in `version_4` of the chain's tests. Three run both versions, and show the refusal under version 3. Four older tests had used one long silence to make time pass, and now cut in every interval.

**What it does not cover.** While the log is up and every rpc node is down, an early nonce still times out. The log does not record that.
