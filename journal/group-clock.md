# A group's clock

- **Topic:** Replication
- **Summary:** A group's time runs on monotonic clocks, and slews towards a majority's wall clocks.
- **Overturned by:** The limit of 15 minutes: [a-second-opinion-on-the-time](a-second-opinion-on-the-time.md)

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

That still took a leap of any size if all of a group's machines rebooted inside it. More is knowable than that rule used:

| Option | Verdict |
| --- | --- |
| Step a bounded amount, and catch up by slewing | Legs would draw on expired allocations for as long as that takes. |
| Watch the clocks for longer | It lengthens every power cut, and a bad time server outlasts any wait. |
| Ask the kernel whether its clock is synchronised | Many containers and virtual machines never say so, and a bad time server makes it say yes. |
| **Ask the other group; failing that, refuse a step of over 15 minutes** | Chosen. The groups run on different machines. The earlier of the two times is taken, so neither source alone can make anything expire. |

Fifteen minutes covers a power cut and a reboot, and a leap of that size is slewed away in 25 hours. After a longer outage of every machine somebody is at work anyway. If
they do nothing, the cost is time, and never an expiry.

## Why one leap cannot be refused

Take two runs that are the same until the power fails everywhere, at true time T.

- In A the power is out for 11 minutes, and every clock is right.
- In B it is out for one minute, and every wall clock comes back 10 minutes ahead.

A replica's inputs are its disk, its uptime, its wall clock and its peers' messages. The disks are equal, since they were last written at T. At each uptime u, the wall clocks read T + 11 minutes + u in both runs. Nothing else has
lasted, since every machine has rebooted. So give the messages equal delays and the replicas equal random draws, and by induction on the events each replica sends the same messages and takes the same steps in both runs, for as long as
the clocks stay as they are. A rule therefore serves a time t at uptime u in A exactly if it does in B, where the true times are 10 minutes apart. It is wrong by at least 5 minutes in one of them, or it serves in neither.

The proof assumes three things. Every node's machine has rebooted, so that no follower's uptime spans the outage. Nothing outside those machines, such as a client or an object store, is trusted for the time. And the wrong clocks run at the right rate.
It holds for any rule, since it uses only the inputs. `a_leap_after_every_machine_has_rebooted_gives_the_same_inputs_as_a_longer_outage` runs A and B side by side, and checks that the inputs are equal at each step and that the errors end exactly 10 minutes apart.

It does not cover a reboot of all replicas' machines while some follower's stays up. That follower could vouch for the time, but followers are not trusted, and one that lied could hold the time back and let legs draw on expired allocations.

That leaves three rules, and mixtures of them:

| Rule | In A | In B |
| --- | --- | --- |
| Believe the clocks | Right | Allocations expire 10 minutes early |
| Believe the disks | Legs draw on allocations that expired up to 10 minutes ago | Nearly right |
| Wait for an operator | No power cut ends without a person, which breaks the promise that the group resumes | Right |

The limit of 15 minutes chooses between the first and the last. Only an input from outside those machines ends the tie, and a synchronised clock is that input. So this is an assumption of the design, and the manual states it as one.
`a_leap_does_not_move_the_time_even_if_every_machine_has_rebooted` is run B, and stays expected to fail.

The stop for an upgrade from 0.2.0 was such a case without need, since the machines have not rebooted. That release's `clock` file has no checksum, so it is not believed outright. It now limits the step, as the other group's time does:
a flipped bit in it can at worst leave the time behind by the length of the stop. The test is `a_leap_during_the_upgrade_from_an_unchecked_file_does_not_move_the_time`.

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
