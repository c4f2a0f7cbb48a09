# A group's clock

An entry's time was the greater of the leader's wall clock and the group's own time. With every clock 8 hours ahead for a moment, both groups stayed 8 hours ahead
for good: live allocations expired, and new ones were refused as already past. The simulation had hidden this by skewing its clients too.

The options were argued, and the last was then put under a seeded simulation.

| Option | Why not |
| --- | --- |
| Let the time go back with the wall clock | An expiry has been reported by then, and cannot be undone. |
| The median of the members' wall clocks | It handles one bad clock. A bad time server moves them all. |
| Limit the step between two entries | After an outage the time would lag by the outage's length, and expired allocations would be drawn on. |
| Monotonic time, learned from the entries | A new leader cannot tell how old the last entry is. After every process has restarted, nobody can. |
| **Uptime plus an offset, slewed toward a majority's steady wall clocks** | Chosen. |

## Telling a leap from downtime

If every process restarts inside a leap, the wall clocks say that 8 hours have passed, just as after a real outage. Within one boot, uptime settles it, so the
offset is kept in a file with the boot's ID. That file needs no sync. After every machine has rebooted nothing can settle it, and the wall clocks have to be believed.
They are watched for 5 s first, which catches a clock that is corrected just after the boot. The group serves nobody meanwhile. Serving on the old time would
have let legs draw on allocations that had expired during the outage. A step of up to 10 s does not wait, since it can do no more harm than that.

## Followers

Taking the greater of a follower's own time and each entry's would undo every backward slew at the next election, and a replica that had been away would bring its old
error back. So followers ask the leader, and move either way by as much as the round trip proves them wrong. The time of the last entry is only a floor.

## The numbers

The slew is 1%, against 0.05% in ntpd. A faster one would mend a real error sooner, but other code turns a group's time into durations: an rpc node's deadline for a send,
a hold's lifetime, and the test for a late replica. At 1%, a 60 s hold is out by 0.6 s, and the other two needed only a margin. With 60 s of steadiness before any slew,
a leap that lasts an hour moves the time by 35 s.

## Elsewhere

An rpc node measured how long a proved block had waited by its wall clock, and turns sends away when that is long. It now uses monotonic time. The times that it
reports for blocks stay on its wall clock unless that is a minute from Harrowgate's time. Harrowgate's time alone would hide the lag of a node that is behind.
