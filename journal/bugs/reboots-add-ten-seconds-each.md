# With no time source, each reboot could add 10 s

- **Topic:** Wallets

**Found by** a model that tested restores from outside. [The first fix](wrong-clocks-were-taken-as-true.md) covered only chains with a source.

**How it showed.** With wall clocks that are further ahead at each quick reboot of every machine, the group's time followed them, and allocations expired early.

**Cause.** A step of under 10 s was taken on the wall clocks' word, since it looks just like an outage.

**An attempt that failed.** The group went on from its last entry's time with no step, on the guess that being behind undoes nothing. A model that tested this from outside showed two faults, both with right clocks.
A withdrawal that was sent after its allocation's expiry settled. And ledgers on old disks ran through the lost period a second time, so no follower could show them the loss. Those are worse, so the change was undone.

**Fix.** A group that goes on is wrong in one of two cases that it cannot tell apart. So it now waits for an outside clock after every such reboot, however short. Sources that are evenly split no longer let a short step through either.
A replica writes its `clock` file as soon as it has the time, so that an early crash does not look like a reboot.

A stored bound on the sum of unconfirmed steps was rejected. It needs another file, and still lets the first 10 s through.

**Cost.** With no time source, a reboot of every machine of both groups needs `kestrel replica confirm-time` even if it took under 10 s. Longer ones already did.

**Tests.** `with_no_source_no_reboot_puts_the_time_ahead` and `with_no_source_even_a_quick_reboot_waits_for_the_operator_and_then_has_the_right_time`.
