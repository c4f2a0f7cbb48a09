# An order to force a recovery, used late, wiped a healthy group

- **Topic:** Restores and recoveries
- **Overturned by:** The fix: [one-way-to-recover](../one-way-to-recover.md)

**Found by** a model that tested the operator's tools from outside.

**How it showed.** `replica recover --config --force` was run on one ledger, which was then not started, and the other two went on. When it did start, all three fell back from head 16 to head 1, with no alarm.

**Cause.** The order was a flag in the manifest that never expired, and a forced start asked nobody.

**The first fix** let the order lapse after ten minutes, or once another replica's process had been in touch with a leader for 5 s. That still undid the first 5 s, and up to ten minutes if the others had
restarted since. On a starved machine it also happened when all three were started together. A test that met the loss was made to wait for the survivor, which a second reader judged weaker.

**Fix.** A forced start changes nothing until every other listed replica has answered it.

1. From the start of its process it puts the others on hold: they take no write, do not stand, and hear no other leader. To Raft that is a cut link, so the bad-disk rule and its model are unchanged.
2. Each names its last entry with commands, and says how old that is at least. If one may be younger than the order, the order lapses.
3. Otherwise the tables record each of those entries as given up. Only a disk with exactly that last write may be overwritten, so a write that slips past a hold raises `history_lost` and is kept.

| Option | Verdict (argued) |
| --- | --- |
| Use no clock at all | The others may be down both at the order and at the forced start. Their disks are then the same whether they wrote before the order or after it. |
| Compare the order's time with the entries' | It rests on two machines' clocks agreeing. Ages do not: the order's is the greater of what uptime and the wall clock say, and a write's comes from the group's time, which runs on uptime. |
| Count empty entries too | Replicas that get going a moment sooner would void an order although nothing can be lost. |
| Wait only for a majority | A replica that starts a moment later would stop with an alarm, although the operator has given up its data. |
| Have the others wait at each start for a replica that may have an order | They cannot tell it from a dead one, and must go on without that. |

**Tests.** In `lapsing`: `a_write_between_an_order_to_force_and_the_forced_start_is_kept`, which was expected to fail, `a_forced_replica_waits_for_the_one_that_has_a_later_write` and
`an_order_to_force_a_recovery_lapses_once_the_group_has_gone_on_without_it`. `members_that_were_further_on_take_the_survivors_history` no longer waits for the survivor.
It would fail, with nothing lost, if the survivor's process took longer to make its first call than the others take to open their tables, elect a leader and commit: the order would then lapse.
`an_order_lapses_after_ten_minutes_and_not_before` covers the order's lifetime.

**Cost.** A forced start needs every listed replica to run, where a majority with its marks used to do, and holds the others until then. An order has to be given again if the others take a write
first, or if a machine with data boots after it and has not learnt the group's time. Replicas that have left the topology are not asked.
