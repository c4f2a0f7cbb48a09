# Checking release 0.4.0

- **Topic:** Testing
- **Summary:** The release's other checks, and the tests that still failed by chance.

**Problem.** CI cannot show that its own tests would catch a bug, that they never fail by chance, or that a real deployment of the last release upgrades. These were checked apart, beside [the independent check](independent-check-of-release-0-4.md).

| Check | Build | Result |
| --- | --- | --- |
| `tests/planted-bugs/run` | `c5d998ed` | All 57 were caught. One patch no longer applied, and was made again first. |
| `tests/planted-bugs/syncs` | `5a418891` | All 25 were caught. |
| `tests/planted-bugs/epochs` | `3f315e9b` | Twelve of 13 were caught. The other's text now matched an earlier line, so it broke another rule. Planted in its own, it was caught at seed 5. |
| 110 scripts that had each shown a bug of 0.2.0 or 0.3.0 on real processes | `44912005` | All held. Eight had to be adapted, as below. |
| `tests/upgrade/from-0.3.0` | `44912005` | That release's examples ran before the stop, after it, and after activation. Its payout worker ran throughout, and reconciled. No time source was named. |
| `cargo install --git`, and the demo outside the checkout | `44912005` | It completed. |

Six scripts needed payout IDs with an underscore, and one needed `restore --drill`. Both are breaks that the changelog lists. The eighth watched a retiring leader's disk for an entry, and now watches every member's.
Each adapted script still showed its bug on 0.2.0, the drill's without the flag.

The misplaced bug shows a gap. The search does not notice if a recovery of one group also lists the other group's fenced timelines as replaced. Those hosts have been told to stop already.

## Tests that failed by chance

| Test | How often | Cause | Change |
| --- | --- | --- | --- |
| `a_node_that_has_not_read_the_log_denies_nothing` | From 1 run in 10 to 3 in 4 | For a second after a send, a node that is behind rightly names the head. The node had begun to lose its readiness within that second. | It waits the second out. |
| `a_clients_filters_count_against_its_share_after_a_restart_too` | 12 of 551, and one run of CI | Its HTTP client sometimes opened a second connection, which has its own reserve of filters. | It sends one batch, and also checks a lower bound. Then 1,274 of 1,274 passed. |

A second reader found each as strict as before. The second race shows how little a few passes of the pool prove: a test that fails once in fifty survives five of them nine times in ten.

**Five passes in a row were not shown.** The pool passed alone in 447 s, and then failed on the second race. To save time we next ran two whole pools at once, which took the load average past 1,800.
One passed in 756 s. In the other, `generators_that_share_a_workload_each_reconcile_their_part` and `a_wallet_whose_large_transactions_are_all_refused_gets_only_its_allowance_into_the_log` ran out of time.
We did not look further, and left their limits alone. Run one pool at a time.
