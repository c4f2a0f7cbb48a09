# With no time source, each reboot can add 10 s

This bug is still open.

**Found by** a model that tested restores from outside. [The first fix](wrong-clocks-were-taken-as-true.md) covered only chains with a source.

**How it shows.** With wall clocks that are further ahead at each quick reboot of every machine, the group's time follows them, and allocations expire early.

**Cause.** A step of under 10 s is taken on the wall clocks' word, since it looks just like an outage.

**An attempt that failed.** The group went on from its last entry's time with no step, on the guess that being behind undoes nothing. A model that tested this from outside showed two faults, both with right clocks.
A withdrawal that was sent after its allocation's expiry settled. And ledgers on old disks ran through the lost period a second time, so no follower could show them the loss. Those are worse, so the change was undone.

**What is left to try.** A group that goes on is wrong in one of two cases that it cannot tell apart. So the only whole fix is to wait for an outside clock after every such reboot, however short.
A stored bound on the sum of unconfirmed steps would keep the first 10 s, and end the adding up.

**Test.** `with_no_source_no_reboot_puts_the_time_ahead`, which is expected to fail.
