# A wrong wall clock let an order to force a recovery overwrite later data

- **Topic:** Restores and recoveries
- **Overturned by:** The fix: [one-way-to-recover](../one-way-to-recover.md)

**Found by** a model that tested forced recoveries from outside, with wrong clocks. These bugs were in [earlier fixes](an-earlier-order-beat-a-later-one.md), and were never released.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Of two orders the earlier prevailed, if the later one's wall clock was stepped before its start. Twenty acknowledged allocations were overwritten. | An order had one age, the greatest possible. That is safe against writes, but a rival was told the same figure. | A rival is told the least age, by uptime alone. In doubt both lapse. |
| Writes made after an order were overwritten, on a replica with no `clock` file and a slow wall clock. A fast one did the same. | A replica with no time took it that its machine had booted since its last write. | The first start in each boot records the machine, the boot and the last write. Only a write that came from an earlier boot of the same machine is as old as the boot. Any other is as old as the start that first found it, until the time is known. |
| The same followed the manual's steps for correcting slow clocks, between the order and its start. | The step of the group's time counted as age. | Even with the time known, a write is no older than the last start that did not know it, unless an earlier start had found it. |
| Read, not run: after a reboot, a slow wall clock made an order seem younger than it was. | Nothing but the wall clock spans a reboot. | An order from another boot lapses. |

So a wall clock can now only make an order lapse, with one exception (argued): a replica that was away while its group's time took a step, and has since followed it, overrates the age of its own last write. That matters only if every replica that took the step has lost its disk too. A machine is known by its ID and its host name together. If two machines share both, a folder that moves between them is taken to have been through a reboot.

**Rejected.** Giving no age to anything after a reboot (argued): the first order after every power cut would lapse, and that is when orders are given.

**Tests.** In `lapsing`, `a_step_of_the_groups_time_does_not_make_a_write_seem_older_than_an_order`, `no_step_of_a_wall_clock_lets_the_earlier_of_two_orders_prevail` and `no_wall_clock_makes_a_write_seem_older_than_an_order_on_a_disk_that_has_lost_the_time`, and the tests in `arrival`.

**Cost.** An order has to be given again in those cases. The first start in each boot rewrites the manifest.

**The injector.** A second model still lost writes with simulated power cuts and fast clocks. A simulated cut left the uptime running, so "as old as the boot" meant hours. It now counts from the cut, as a real one would, and
`a_write_from_before_a_reboot_is_no_older_than_the_boot_however_fast_the_wall_clock_is` shows it. No real reboot was tried.
