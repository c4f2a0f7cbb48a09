# `status` passed when it reached no leader

- **Topic:** The operator's tools and the manual

**Found by** a model that tested the operator's tools from outside.

**How it showed.** The archive was away for 40 s, and `status` exited with 0, because the leaders' ops ports were out of its reach or missing from an old list of nodes.

**The cause.** Only a leader reports on the archive, a review and the voters. No report counted as no problem.

**The fix.** A group that has a ready replica and no visible leader fails the check, after 10 s for an election to end.

**The tests.** `status_fails_if_it_reaches_no_leader`.

**The cost.** A monitor must reach every replica's ops port.
