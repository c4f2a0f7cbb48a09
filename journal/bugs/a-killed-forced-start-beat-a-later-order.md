# A forced start that was killed half way beat a later order

- **Topic:** Restores and recoveries
- **Overturned by:** The fix: [one-way-to-recover](../one-way-to-recover.md)

**Found by** a model that read [the fix for two orders](an-earlier-order-beat-a-later-one.md), and then killed real replicas at the right moment.

**How it showed.** The wrong ledger was forced, and all were killed while it started. The operator forced the right one. That order lapsed, the first start was finished, and an acknowledged allocation was overwritten with no alarm.

**Cause.** A forced start took four durable steps: it marked its order as begun, raised its vote, wrote a checkpoint, and cleared the order. Once begun it had to end, so it resumed without asking anybody, and told the others that its order was 0 ms old.

**Fix.** There is no such state any more. The checkpoint is the first durable step, and the only one that matters. A start that is killed before it has changed nothing. One that is killed after it raises its vote at the next start, before it answers anybody.
In both cases the order keeps its true age, the others are asked again, and a later order prevails.

The same loss had a second way in. The later order lapses if the forced history takes a write first, and its disk was then overwritten, since the earlier order had given it up. A lapsed order now stays in the manifest, and is part of what identifies a disk
that was given up. So a disk that has had an order since is kept, with the alarm `history_lost`. A lapsed order also still outranks an earlier one.

**Rejected.** Keeping the begun state with its true age (argued): its raised vote cannot be taken back, and makes the others wait for a forced replica that never comes.

**Tests.** In `lapsing`, `a_later_order_prevails_over_a_forced_start_that_was_killed_half_way`, which was expected to fail, now stops the start at each of its syncs in turn. `a_disk_that_was_given_up_and_then_given_an_order_is_kept_although_that_lapses`
and `order::tests::an_order_that_has_lapsed_still_outranks_an_earlier_one` cover the second way.

**Cost.** A start that was killed needs every listed replica to run again, and its order can still lapse. If it lapses after the checkpoint, the replica logs that and yet keeps the forced history, as it would if it had been killed a moment later.
