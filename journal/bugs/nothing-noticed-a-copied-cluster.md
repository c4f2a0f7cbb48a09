# Nothing noticed a cluster that ran on copied folders

- **Topic:** Restores and recoveries
- **Overturned by:** [one-owner-for-a-lease](../one-owner-for-a-lease.md)

**Found by** a model that tried suspected holes on real processes.

**How it showed.** Every host froze, copies of their disks were started elsewhere, and the originals woke. In 3 of 7 runs both served to the end, one withdrawal ID settled on both, and `kestrel status` passed on both. The manual said that this is noticed.

**The cause.** The copies have the same history, and so the same lease. Only a newly elected ledger leader looked for entries that it lacked, so two leaders that both stayed in office never met. The log never looked.

**The fix, which is only a part.** Each leader keeps a random token in one object of the archive, reads it every 2 s, and stores it again if it finds another. A deposed leader can overwrite that once, but only a live one does so twice. `kestrel status` then fails on both clusters, and `RestoreWouldLoseMore` fires, until one has stopped.

| Option | Why it was not taken |
| --- | --- |
| Take any piece that the leader did not write for a rival's | A deposed leader's late pieces look the same, so each would have to be compared with the Raft log. The log would need a second such rule. |
| Stop both clusters when they see each other | Neither can know that it is the chain, so a copy that somebody starts by mistake would stop payments. `bootstrap --replace` also needs a log that serves. |
| Name the hosts or the folders in the grant | That would prevent it. But a block-level copy has the same machine ID and inodes, and moving a stopped group's folders would become a takeover. We have not built it. |

**What is left.** Both clusters serve until the operator stops one.

**The tests.** `status_fails_for_as_long_as_a_log_runs_on_a_copy_of_its_folder`. `tests/known-issues` shows what is left.
