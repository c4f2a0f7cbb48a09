# Four gaps in the review

- **Topic:** Restores and recoveries

**Found by** a model that tested restores. The tests are in `carrying_over::keys`.

| Gap | Cause | Fix |
| --- | --- | --- |
| A restore revived an account for fees that had been replaced while the archive was away, although the followers had built blocks that paid the new one. | [We had argued](../keys-after-a-restore.md) that no node can witness that change. Every follower does. | Harrowgate's signed heartbeat names the account, and followers already keep the last one of each history. `reopen` refuses while one names another account, and is later than the officers' last change here. |
| `reopen` only warned if no verifier of a participant answered, so a replaced key could go on. | We had not wanted a review to wait for a participant. But every mandate ends at a recovery, so no block can commit without that verifier anyway. | It waits 10 s, and then refuses until a verifier answers or both officers have set that key. |
| A retired bank could never read its statement again. | Its request to rejoin was refused like its other commands. | It may rejoin, which gives it only its reads. |
| A repeat of a bank's `rotate-token` got `unauthenticated`. | The old token had ended, and the new one waited for the approver. | That token can fetch the first result of a rotation, and ask whose it is. |

For the fees we also weighed two rules that need no witness. Having both officers set the account in every review would make each recovery wait for the approver.
Refusing a change until the archive has its request would leave fees going to a leaked account through an outage, and does not help if the archive's end is lost later.

Our first fix for the repeat answered every call of the waiting token with `bank_in_review`. An existing test failed, and rightly, since a program may poll until `unauthenticated` ends.
