# An earlier order to force a recovery could overwrite the later one's survivor

- **Topic:** Restores and recoveries
- **Overturned by:** The fix: [one-way-to-recover](../one-way-to-recover.md)

**Found by** a model that tried to break [the fix for late orders](an-unused-order-to-force.md). All three were caused by that fix, and were never released.

**How it showed.** The operator forced one ledger, saw that another had got further, and forced that. In 4 runs of 10 the first overwrote the second, and an acknowledged allocation was gone with no alarm.

**Cause.** Each replica answered the other's hold like any member, so each gave up the other's disk. Whichever went on second saw the other's new term, and outbid it. The wrong guess was that the later order would still have the higher term.

**Fix.** An answer says how old the replica's own order is. An order lapses if another may be younger, and otherwise waits until that one has lapsed. A forced start also counts as a write, so a disk that has been forced since it answered no longer
matches what was given up, and is kept. A replica that stops answering is asked afresh.

| Also | Cause | Fix |
| --- | --- | --- |
| Every order lapsed if a peer had rebooted with a clock an hour slow. | Its last write then seemed to be of this moment. | If the wall clock is over 2 s behind that write, the write is taken to be as old as the boot. |
| A forced start waited for ever for replicas that had left the topology, and `status` did not say what it waited for. | It read the topology once. | It follows the topology, and `status` prints the wait. |

**Tests.** `lapsing::of_two_orders_the_later_prevails_although_the_earlier_is_already_waiting`, `a_forced_replica_stops_waiting_for_those_that_leave_the_topology`, and
`clock::tests::after_a_reboot_a_write_is_as_old_as_the_boot_however_slow_the_wall_clock_is`.

**Cost.** Two orders that are given within a round trip of each other may both lapse.

A kill in the middle of a forced start [got round this](a-killed-forced-start-beat-a-later-order.md).
