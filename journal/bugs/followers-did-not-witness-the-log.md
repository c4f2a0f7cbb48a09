# A restore lost acknowledged sends that followers had seen

- **Topic:** Restores and recoveries

**Found by** a model that tested restores on real processes.

**How it showed.** Harrowgate was down and the archive away, while the log acknowledged payments for 25 s. The replicas' disks were then lost. An rpc node that had those payments ran throughout, yet `restore` and `bootstrap` exited with 0, and all 24 payments were `null`.

**Cause.** Followers [reported only what they had last heard from Harrowgate](an-old-copy-restored-silently.md).

**Fix.** Each time a follower checks the log, it notes the time of the last record that it has read. That is in its status as `lastHeardLog`, and in a file that outlives a restart. `kestrel bootstrap` judges both groups by one rule.

**Test.** `a_follower_shows_that_the_log_ran_on_without_harrowgate_even_after_a_restart`.

**Cost.** A follower replaces one more small file about once a second, with no sync.
