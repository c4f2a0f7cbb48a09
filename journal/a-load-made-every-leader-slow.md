# A load made every leader slow

- **Topic:** Replication
- **Summary:** A leader is compared with its followers at their recent worst, so stalls that take turns cause no election.

**What happened.** At 150,000 transactions and 18,000 edits a second, with no fault, the ledger replaced its leader six times in two minutes. Sends were shed at each election. Every replica was applying for about 0.7 s of each second.

**The cause.** [A leader is judged](slow-leaders.md) against the best other voter, at each moment. Near its limit, each replica falls some hundreds of milliseconds behind now and then, at a checkpoint or a commit, and the checkpoints are staggered on purpose.
So whenever it was the leader's turn, one of four followers had just caught up, and the leader seemed much slower than that one. The simulation had loads that slow only the leader, or all replicas evenly, and none that took turns.

| Option | Verdict |
| --- | --- |
| More tolerance | It would delay the replacement of a leader that really is slow, at any load. |
| Compare with the median voter at that moment | With stalls that take turns, the median is as quick as the best. |
| Leave applying out of the comparison | A leader with too little CPU shows only there. |
| **Trust no rival to apply sooner than most followers have at their worst in the last 4 to 8 s** | Chosen. An idle group judges as before, and one slow follower excuses nobody. |

The price is that under such a load a leader must be about twice as late as those peaks before it goes. No report between replicas changed, so it works beside release 0.5.0.

**Result.** The next run at one site had no election. It also had cheaper applying and other machines, so it does not show this rule's own share. At three sites, where applying took 0.8 s of each second, the leader was still replaced once in two minutes.
`a_load_that_stalls_each_replica_in_turn_causes_no_election_and_hides_no_slow_leader` simulates the case.
