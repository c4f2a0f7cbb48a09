# Replaced hosts that woke served out their lease

- **Topic:** Restores and recoveries

**Found by** a model that read the project's record, and shown on real processes by another.

**How it showed.** Every host froze, and the chain was restored on others. The old hosts woke after 15 s with no archive, and served for the 30 s that were left of a lease of 45 s. They finalized 19 withdrawals and acknowledged about 250 transfers, none of which the chain has (3 of 3). Release 0.5.0 served nobody (0 of 3).

**The cause.** [The lease](../a-lease-from-the-archive.md) replaced [the guard against pauses](woken-hosts-still-served.md), although it only keeps two chains from serving *at once*. The tests woke frozen hosts only after the takeover's wait, when the lease had ended anyway.

**The fix.** A replica gives up its lease once it has not been in touch with its group for 10 s, by either clock.

- Raft's permit never reaches further than those 10 s, so a process that wakes finds it ended before any task has run.
- A look or a loan that began before the pause counts for nothing.
- A replica that is out of touch lends no lease. Two that stayed awake beside a frozen majority could otherwise pass it to and fro.
- An extension outlasts a pause, since no takeover starts during one.

We first let each renewal be good for 10 s from its start, which needs no record of the waking. But a store that takes 10 s for a look would then never give a lease.

**The cost.** A group that is paused, or has no majority, for over 10 s while the archive is away now waits for the archive or the operator, as in 0.5.0. With the archive, it costs one look. One paused replica borrows from the others.

**The tests.** Those in `replacing::leasing::pauses` and in `lease::holding`. The seeded search now checks after each step that no group serves after a pause without a renewal.
