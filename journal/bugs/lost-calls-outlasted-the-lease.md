# Calls that a store never answered outlasted the lease

- **Topic:** The archive and history

**Found by** a model that tried outside reports on real processes.

**How it showed.** For 18 s a bucket took requests and answered none, and then it answered every new one. With a lease of 30 s the chain served nobody from 34 s to 60 s (3 of 3). With the default lease, an outage of 510 s once stopped it from 603 s to 908 s.

**The cause.** The lease's calls had the bounds of bulk transfers: a limit of 60 s that doubles up to 16 minutes, whatever the lease. They also shared eight turns with the looks that the other group asks for, which go on when their callers have left.

**The fix.** Renewals and loans each have their own turns, and a fixed limit of a twentieth of the lease, from 5 s to 30 s. A limit of three intervals would be 0.75 s for the shortest lease, which an ordinary stall exceeds.

**The cost.** A store that needs longer than that for one small call gives no lease.

**The test.** `calls_that_were_never_answered_hold_no_turn_past_a_fixed_limit`.
