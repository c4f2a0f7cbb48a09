# A leader that reached one follower of four stopped a healthy majority

- **Topic:** Replicas, disks and clocks

**Found by** a model that tested replication from outside.

**How it showed.** Of five ledgers, one died and the leader was cut from two more. The other three reached each other, and elected nobody for the 90 s watched.

**Cause.** The follower that still heard the leader opposed it, but stayed loyal until a majority did. The two that were cut off judged the leader by its last
reports and the dead replica's, which showed a quick majority, so they never opposed it.

**Fix.** A report now says whether its sender hears any leader. A follower that hears and opposes its leader deserts it once a majority opposes theirs or hears none. To Raft and
the bad-disk rule that is still only a cut link.

| Option | Verdict |
| --- | --- |
| Depose a leader that commits nothing for a second | Argued: it would depose every leader on slow disks. |
| The leader steps down when no majority answers | Argued: openraft has no call for it, and it needs a limit that suits every link. |
| Count silence as opposition everywhere | Argued: every ordinary failover would then count as a desertion, and lose its pause. |

**Tests.** `cuts::a_leader_that_reaches_one_follower_of_four_is_replaced` on real processes, where two seeded tests also cut groups of three and five.
`elect::simulation::a_connected_majority_commits_whatever_other_links_are_cut_one_way_or_both` draws 300 sets of cuts, and passed once with 1,500. The simulation gained logs for it, since only the
follower that heard the leader longest can win.

**Cost.** One more field in each probe.
