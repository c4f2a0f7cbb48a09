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

**What is left.** The group may return and stop again while the ordered replica is stopped too. Nothing that runs then knows of it, so an operator who empties the others within the hour still undoes those blocks. `tests/known-issues` shows that.

**Cost.** An operator who starts the chosen replica beside one that has not been emptied has to give the order again.

**Test.** `an_order_ends_for_good_once_another_replica_runs_with_its_data`, in `crates/raft`.
