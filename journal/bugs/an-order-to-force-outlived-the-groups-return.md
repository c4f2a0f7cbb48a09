# An order to force outlived the group's return

- **Topic:** Restores and recoveries

**Found by** a model that tested the operator's tools, twice for each group.

**How it showed.** One replica was given an order to force. The other two then started on their own folders, as hosts do that reboot, and finalized more blocks.
`kestrel status` said that the first was waiting for them to run on empty folders. An operator who followed that undid every block since the order, with no warning.

**Cause.** [One rule for a restore and a forced recovery](../one-way-to-recover.md) deleted every way for an order to lapse, since moving a folder aside is the operator's consent. But the product itself then asked for that step.

**Fix.** The first sight of another replica that runs with any data ends the order, on disk. The replica goes on waiting, and `kestrel status` says to empty its own folder. Giving the others up takes the command again, with its warning.
The advice that is given while the others are merely silent now says what it gives up.

| Option | Verdict (argued) |
| --- | --- |
| End the order only if the other has written since | That needs the ages and clocks that caused four bugs before. |
| End it only if the others have a leader | One replica that is left of a group which went on has none. |
| Have the replica rejoin by itself | It could make a majority with the other one, and lose the history that the operator chose. |
| **End it at any replica with data** | **Kept.** It needs no clock, and the stored order only gets a time that every release takes for too old. |

**The second half.** The group may return and stop again while the ordered replica is stopped too, so that nothing which runs knows of it. The archive does: the command has reserved an epoch there, and the group needs a lease to go on.
So a group that takes its lease after a stop first stores `called-off-GROUP-NUMBER` for each such epoch, and the ordered replica looks for that before it starts. Old hosts that never stopped store nothing, since the operator meant to replace those.
Comparing the archive's end with its end at the order would have let such hosts block every recovery, and the followers know of blocks but not of banks' commands.

**What is left.** With no first store at the order, or at the forced start, nothing shows the return. The forced group then serves only once the operator has extended or confirmed its lease, or that store is back.

**Cost.** An operator who starts the chosen replica beside one that has not been emptied has to give the order again.

**Tests.** `an_order_ends_for_good_once_another_replica_runs_with_its_data`, in `crates/raft`, and `an_order_to_force_ends_although_the_group_went_on_only_while_its_replica_was_stopped`.
