# Every front was unready when the log stopped

- **Topic:** Links and followers

**Found by** a model that tested readiness on real processes.

When the whole log was killed or paused, every front failed `/ready` for 2 to 3 s, so a balancer had none for reads.

**The cause.** A front is cut off if it does not hear the log while its rpc nodes do. It gave up after 1 s, and they after 3 s.

**The fix.** An rpc node also tells its fronts when it has heard nothing for 400 ms, and a front's own second counts only while some node hears the log. That covers the log's return too, which the rpc nodes may hear first.
Waiting 3 s longer would have needed no new field, but a front that is truly cut off would have taken sends for that long.

**Cost.** A front whose rpc nodes are all too busy to read the log notices its own cut later.

**Test.** `a_front_is_not_cut_off_when_the_log_stops_or_when_its_nodes_hear_it_again_first`.
