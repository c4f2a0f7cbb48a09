# Warm connections

- **Topic:** Replication
- **Summary:** Under load, idle connections to far replicas get padding in doubling bursts, so that a new leader carries the full rate at once.

**The problem.** When the leaders' site of three was lost at 100,000 sends a second, an election took under a second, and the log's first commit came after 2.5 s. Slow commits went on until 3.7 to 7.7 s, in six runs on 20 machines.
A trace of each dial and parcel proved [the earlier guess](a-lost-site-and-a-sudden-load.md). The new leader opened its four connections for parcels only when it needed each. Two round trips went on the handshakes, and five or more on TCP's slow start.
With five voters placed 2+2+1, every survivor is needed, and entries are taken in order. So the slowest connection sets the pace. The callers' connections to the new leader were as cold.

**The limit.** The load is 24 MB a second, and 0.7 s of it has gathered when the new leader serves. A socket has at most 4 MiB on its way, so four carry about 100 MB a second over 90 ms. They need 0.2 s for that backlog, besides the round trips.

## What TCP does

The fault injector delays messages above TCP, so one machine had never shown this. `scripts/lost-site` delays real packets between network namespaces, with segments of 1,448 bytes. These times are for one connection over 90 ms, in ms:

| Congestion control | 2 MiB, new | 2 MiB, after padding and 3 s of rest | A steady 6 MB/s: median, p99, worst |
| --- | --- | --- | --- |
| BBR | 793 and 797 | 130 to 132 | 92, **248 and 361**, 453 |
| Cubic | 840 | **731** | 91, 94, 121 |
| Cubic, with `tcp_slow_start_after_idle=0` | 829 | 93 | 91, 95, 113 |

A burst of twice the last took 2.0 to 2.4 round trips at every size, unless the window had closed meanwhile. BBR's tail fits its habit of emptying each busy connection every 10 s to measure the round trip. We did not trace that.

## The options

| Option | Verdict |
| --- | --- |
| Only open the connections beforehand | It saves two round trips of nine. |
| Also raise `tcp_rmem` | This worked on machines whose packets had 60 KB, where the first window is 600 KB. With ordinary packets the sender starts at 14 KB. |
| More connections | Argued. The load would need 150 first windows. |
| A few MiB through each connection at the start | Argued. Two groups of five would send 500 MiB at every start, also when idle, and a narrow link would stand still for minutes. |
| Set BBR on each socket | Rejected. Most systems allow that only to root, so the operator needs a setting anyway. And it would give every calm day the tail above. |
| Keep the window open with a trickle | Argued. Linux also narrows a window that is not filled, so the trickle would have to be the whole load. |
| **Bursts that follow the load, and one setting** | Chosen |

## The design

Each second, a replica or a caller counts its load: what its log has taken, or what it has sent to any one replica. From 80 KB a second, it takes one step on each idle connection to a replica that is at another site and 10 ms away.

- A step is a burst of twice the last, from 32 KiB up to 0.4 s of the load or 2 MiB. So the window is as wide as this load needs, and an idle chain opens and sends nothing.
- A burst that takes over three round trips has met a queue. The next is half as large, after a pause that doubles up to five minutes. So a narrow link is held up for a few round trips at most, and ever more seldom.
- A burst is sent only while an empty call meets no queue. If it leaves one, all the connections to that replica pause. The first version [lacked this](bugs/padding-filled-a-narrow-link.md).
- A connection that carries an eighth of the load is left alone.
- With no step due, an empty call still goes through. A connection that died in a partition is so replaced before it is needed, and its successor climbs again.
- The padding is in `Pong` frames, whose bytes every release since frames has ignored. The call behind it is one that nobody serves. So the other end needs no change.

## What it gains

This is one group of five and four callers at 24 MB a second, on three cores of a machine that was busy compiling. Times are in seconds after the cut, and the election was still the old one.

| Control | Connections | The first answer | The calls of the first 0.5 s are all answered |
| --- | --- | --- | --- |
| BBR | Cold | 1.50, 1.12, 1.11 | 2.62, 2.39, 2.51 |
| BBR | Warm | 1.01, 0.99, 0.98 | **1.40, 1.50, 1.60** |
| Cubic with the setting | Cold | 1.14, 1.16 | 2.75, 3.45 |
| Cubic with the setting | Warm | 1.00, 1.07 | 1.40, and 4.34 in a run that was slow before and after too |
| Cubic without it | Warm | 0.97 | 2.13 |

On 28 machines at 100,000 a second, the log's new leader served 1.05 s after the cut where it had taken 1.9 s, and took 211,000 records in its first second. That is one run of each, and the second also had changes to the gate.
[A quicker election](an-election-after-a-lost-site.md) came next.

## What it costs

In that run a log replica sent 60 to 105 MB of padding within 15 s of the load's start, and an rpc node 12 MB. They then sent almost none until the lost site returned. By the rule, a connection gets another 2 MiB every five minutes.
A replica keeps up to five more connections to each far one.

## What stays cold

- Everything, in the first 10 to 15 s of a load. So a step from nothing to the full rate gains nothing.
- A feed that moves to another site, and its stripes. When a site is lost, the other sites' followers keep their own replicas, and no feed delayed a block in the traces. It matters if a site's only replica dies.
- A standby builder's connections, since it has no load. The lead builder is normally at the leaders' site.

## A lead that was no waste

The leaders' machine had received 60 to 120 MB a second while the log grew by 18, and the archive sent up to 350. We suspected a read that repeats without bound, and found none in the code, or in a trace of the files that a small chain opened.
These figures are counted from the code, for 100,000 sends a second. They were not measured for each process.

| Reader | What | MB a second |
| --- | --- | --- |
| The two leaders | Each upload is read back. | 27 |
| The same | The newest pieces are read again in turn. | Up to about 30 |
| The same | The scrubs | Up to 16 |
| Each of six rpc nodes | Every block of history, before the node drops its own copy | About the log's rate |

A state snapshot of 388 MB also passes through a log replica, which reads it back. All of these guard stored data, so none was changed.
