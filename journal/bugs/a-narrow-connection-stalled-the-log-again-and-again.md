# A narrow connection stalled the log again and again

- **Topic:** Replicas, disks and clocks

**Found by** a model that tested the core, with a proxy that held one of the leader's four connections to each follower to 25 KB a second.

A lone payment waited 10 s or was in doubt, for as long as the run lasted. There was no election, since probes took a quick connection.

**The cause.** [A slow connection](../one-slow-connection.md) got one real parcel after each second of rest, to show whether it still was slow. Every later entry waits behind that parcel. So the group worked for 1 s, and stalled for 10 s.

**The fix.** A parcel has stalled the member if it took over a second, and eight times what another connection needed meanwhile. Its connection is then replaced, since a new port may get another path. If the new one stalls too, it rests for twenty times as long as the stall.
A link that is slow as a whole keeps its connections, and so their windows.

The finder's script then showed one send in doubt in the first 10 s, and no wait over 90 ms in the next 40. In the test's model, stalls fell from 490 s of 600 to 8.

**What is left.** The first stall is still paid in full. Sending the parcel again on another connection would end it, but a follower of an earlier release can lose both copies of one ticket, and then waits for ever.

**Test.** `a_connection_that_stalls_the_member_is_replaced_and_seldom_tried_if_that_does_not_help`.
