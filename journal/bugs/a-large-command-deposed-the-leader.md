# A large command deposed the leader, and a large block was replicated many times

- **Topic:** Links and followers

**Found by** a model that swept link rates on real processes.

**How it showed.** With every link at 30 Mbit/s, 18,000 legs (7 MiB) were final after 82 s. Harrowgate had held seven elections, and its Raft log had 57 to 65 MiB. At 10 Mbit/s it was 91 s, six elections and 30 MiB. No answer was wrong.

**Causes.**

1. A leader's probes and heartbeats wait behind what it sends, and the links between its followers are idle. So every rival seemed quicker, though its link was as narrow.
2. A replica was in touch only while entries were applied. A leader that took over 0.9 s to send one entry stopped leading and put that entry in doubt.
3. A caller that had sent its request heard nothing more, so it sent the request to the other replicas, which passed it on. The standby builder sent its own copy. Harrowgate replicated each one before it found that it added nothing.
4. The stream of appends had a fixed 4 s to open, behind its own parcels, and each failure sent them again.

**Fix.**

1. Replicas report the rate of the large requests that are slow to reach them. While there are any, a follower holds the leader's round trips against it only after a trial, in which another follower sends it bytes at twice that rate. Its patience for a heartbeat follows its slowest recent probe of the leader.
2. Parcels that move count as progress, for the leader and for followers that have applied all there is.
3. Meanwhile the callers of large requests go on getting receipts. Large extensions take turns, and what the hold list has already is taken out of each before it is replicated.
4. The opening lasts while parcels move.

To Raft and to the bad-disk rule, all of this only changes when a message is lost or a replica stands, which their model leaves free.

| Option | Why not |
| --- | --- |
| Judge no leader while a large entry is on its way | A leader whose link alone is narrow would stay for as long as such entries come. |
| Measure each link's width in advance | A link can narrow at any time. |
| Count a parcel's bytes as hearing the leader | A dead leader's socket goes on sending for seconds on a narrow link. |
| Join equal commands in Raft's queue | The standby's command has another name in it, and often more legs. |

**Tests.** In `crates/raft`, `a_large_command_over_equally_narrow_links_does_not_depose_the_leader`, `a_leader_whose_link_alone_is_too_narrow_for_its_load_is_replaced`,
`a_trial_passes_only_on_a_link_that_is_twice_as_wide_as_the_load` and, in the simulation,
`a_leader_whose_link_is_full_is_replaced_only_by_a_wider_one_or_for_another_fault`. In `crates/net`, `a_large_request_is_not_given_up_while_its_callee_prolongs_it`.
In `crates/ledger`, `the_legs_of_a_large_extension_are_replicated_once_however_often_they_are_sent`.
The fourth cause had no test at first. `a_stream_has_time_to_open_for_as_long_as_parcels_move_and_no_longer` now holds an opening behind a parcel for twice the limit.

The same runs now take 27 s and 40 s, with no election and 7 MiB in the log.

**Cost.** By these rules a leader whose link alone is too narrow goes about half a second later, and up to 5 s later if a trial fails by chance. One that dies with its link full is noticed later by twice the wait on that link, 2 s at most.
Trials take up to a tenth of a follower's link while the leader's is full. A large extension that reaches a follower first waits for an empty entry. Probes have two more fields.
