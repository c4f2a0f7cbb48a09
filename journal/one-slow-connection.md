# One slow connection

- **Topic:** Replication
- **Summary:** Parcels avoid a connection that is slow, and followers keep the log that a running voter lacks, so a lost site needs no copy of the tables.

**The problem.** In one run on 28 machines at 150,000 sends a second, the log had no leader for 9 s after the leaders' site was lost. One of the three survivors had been falling behind for 30 s, with idle cores.
It took about 9 MB a second of the 24, while its neighbour kept up. At the cut it was 14 s behind, and the new leader had kept only 3.5 s of log. So nothing committed until that voter had copied 330 MB of tables.

## Why it fell behind

| Guess | Evidence |
| --- | --- |
| [Padding](warm-connections.md) displaced the log. It began at the same time. | It stayed slow for 15 s after the padding had ended. Meanwhile that padding had arrived at 15 MB a second, so its own link was not full. |
| The leader reads old entries from disk, one append at a time. The rate even followed the cores that the leader's host took. | That would be smooth, but the voter applied in lumps, 1 to 2.4 s apart. |
| One of its four connections was slow. | It fits both the rate and the lumps. An earlier run had shown a window that stayed at one packet, which over 20 ms is 2.4 MB a second. |

We had no sample of the sockets, so the last is an inference. Slowing one connection to that rate in a copy of `scripts/lost-site` gave the whole picture: the voter fell 2,100 entries behind in 12 s, and copied the tables after the cut.

A parcel went to the connection with the fewest bytes in flight. But it counted until the follower took it, in order. So those that had arrived counted as much as those that were stuck, and each connection kept a quarter of the load.
Parcels on one connection also shared it by the frame, so eight of them all arrived when the last did.

## The options

These are from the model in `lanes.rs`, for a follower that is far behind. Three connections carry 25 MB a second, and one carries 2.4.

| Rule | MB a second |
| --- | --- |
| The fewest bytes that have not been taken, as before | 9.6 |
| The fewest bytes that have not arrived | 15 |
| That, and none on a connection whose last parcel took twice the quickest's time | 33 |
| **That, but by the time which the next parcel would take** | **52** |
| The limit, which is the three alone | 75 |

The third failed because the quick connections' own queues took as long as one parcel on the slow one. What the fourth still loses is the first 32 MB, which are shared out before anything is known, and one trial parcel after each second of rest.
Four equal connections stay full under each rule.

Choosing by the expected time alone was rejected without a run. Over a long link the round trip hides the differences, so the load would drift onto one connection, and the others would be narrow when a backlog came.
Replacing the slow connection would make it cold.

The follower now sends one more receipt when it has a whole request, and a connection sends its parcels one after the other. With a follower of an earlier release, a parcel counts until its reply, as before.

On real TCP with the one slow connection, the voter then stayed within 15 entries of its neighbour, and the new leader served 0.74 s after the cut, where it had taken 2.38 s. That is one run of each.

## The log that a voter lacks

A leader keeps the entries that it is still sending. A follower knew nothing of the others, and kept 64 MiB or a sixteenth of its tables. Probes [now carry each log's end](an-election-after-a-lost-site.md), so every replica keeps what a voter lacks while that voter's log has grown within 5 s.
The bound is the 1 GiB that the log could already reach, which is 45 s at this rate. A voter that is dead, stuck or already behind the start holds nothing back.

The copy had also come from the far site, since the near replica was the leader, which is spared. That choice still ignores distance.
