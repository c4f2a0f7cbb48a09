# A lone leader waited for a successor

- **Topic:** The operator's tools and the manual

**Found by** a model that looked into unexplained delays, on real processes.

**How it showed.** In a full stop, the followers of both groups got SIGTERM 7 s before their leaders. Each leader then waited 41 s for "another leader", in three runs of three. Nothing was lost.

**Cause.** A draining leader waits four elections' time for a majority that could go on without it. That time grows with the silence of the voters, up to 10 s. An earlier fix had read it once, at the start of the drain, which helps only if the others are still running then.

**Fix.** The wait goes by the voters that answer. Handing the lead over for any other reason had the same wait, and shares the fix.

**Cost.** A leader whose peers are all stalled for over a second now exits without them, and they hold an ordinary election.

**Tests.** `a_leader_whose_peers_have_stopped_does_not_wait_for_a_successor`, which was an expected failure before, and one of the rule in the elections' simulation. In the first case, both leaders now ended 1.0 s after their signal.
