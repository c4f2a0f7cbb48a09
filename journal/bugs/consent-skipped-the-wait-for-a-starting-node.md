# Consent skipped the wait for a node that was starting

- **Topic:** Restores and recoveries

**Found by** a model that read the code, and shown on real processes by another, in four runs of four.

One rpc node was lost for good, so the operator gave `--accept-lost-refusals`. The other had the only record of a refusal, and came up three seconds later. The flag had skipped the ten seconds in which `reopen` waits for followers, and the refused withdrawal settled.

The command now waits that long for any silent rpc node, whatever its flags, and also after a forced log. It names the last block that has a record even when it goes on.

[The flags now name their block and their gaps.](a-consent-covered-what-nobody-had-seen.md)

**Test.** `consent_does_not_cut_short_the_wait_for_an_rpc_node_that_may_be_starting`.
