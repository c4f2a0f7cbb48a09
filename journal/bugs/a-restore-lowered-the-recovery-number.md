# A restore lowered the recovery number

- **Topic:** Restores and recoveries

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** On a chain with no archive, the log was forced with `--config` on a host whose clock was an hour fast. A restore within that hour undid a final payment, and `kestrel_getRecovery` fell by 3,579. Wallets look again only when it rises.

**Cause.** That number was stored only in the replicas' folders, which the restore replaced. `kestrel bootstrap` asked the followers for their generation, but not for this.

**Fix.** Followers keep each group's recovery number with what they last heard from it, and `kestrel bootstrap` takes a higher one. If no follower and no archive survives either, nothing knows the number, and only the generation rises.

**Test.** `a_restore_outnumbers_a_recovery_that_only_followers_remember`.

**Cost.** None beyond [the followers' note of the log](followers-did-not-witness-the-log.md).

**What has no fix.** With no follower and no archive, a restore has the same inputs whatever number the lost recovery took, so no rule can outnumber it. Adding a day only moves the bound. Ranking by the generation first would make the number fall
when a restore is undone. `a_restore_outnumbers_a_recovery_of_which_no_witness_is_left` is expected to fail.
