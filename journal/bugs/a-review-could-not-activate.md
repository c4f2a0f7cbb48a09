# A review could not get past its activation

- **Topic:** Restores and recoveries

**Found by** a model that tested upgrades, and one that tested recoveries. Both matter more now that every review needs version 7.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a restore of a backup from before the participants had their own keys, `activate` stopped at version 5. `rejoin` and `status` then asked for `activate` again. | Neither knew that version 6 waits for the officers. | Both say so, and the review's first step has the case. | `a_chain_restored_at_version_5_reopens_with_no_old_right_once_version_6_is_active` |
| After a forced ledger, `activate` failed with "Connection refused" for each builder and verifier that had an alarm. The manual says to leave their folders in place. | A node with an alarm closed its port for calls, unless it was an rpc node. | Every follower keeps it open, for the calls that need no role. A review thus also gets the signed heads of those builders and verifiers. | `reopening_gets_the_report_of_an_rpc_node_that_has_an_alarm` |
