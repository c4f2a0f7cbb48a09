# Padding filled a narrow link

- **Topic:** Links and followers

**Found by** a model that tested the first version of [warm connections](../warm-connections.md), on real processes. No release had it.

**How it showed.** Five replicas at three sites took 4 Mbit a second, and the far ones had links of 5 or 6. A send's median rose from 0.15 s to 5 s, the healthy leader was deposed as slow, and in three runs of four sends stayed in doubt to the end.

**Cause.** Each bound was for one sender or one connection, but a replica's link takes padding from every far node, on up to six connections each. A slow burst paused only its own connection, and a standing queue of two round trips did not count as slow.
The model in the tests had one connection and no load beside it.

**Fix.** A node sends a burst only while an empty call to that replica takes within a quarter of its least round trip, or 10 ms. It makes another after each burst. If that meets a queue, or the burst was slow, all its connections to the replica pause, for twice as long each time.

The same load then caused no election in 50 s, with medians of 0.26 to 0.33 s on 5 Mbit, and 0.17 to 0.22 s on 6. With no padding at all they had been 0.26 and 0.15 s. Nor did 16 Mbit on links of 20. Each is one run.

**Cost.** Each step takes one more round trip, and a machine whose calls are often late warms later. The first such run on wide links had its backlog answered 1.59 s after the cut.

**Test.** `a_link_with_a_queue_has_no_room_and_is_tried_ever_more_seldom` checks the rule. No test in the suite runs many senders on one narrow link.
