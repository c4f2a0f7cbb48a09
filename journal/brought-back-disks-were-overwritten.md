# Disks that were brought back after a forced recovery overwrote themselves

**Found by** a model that tested the operator's tools from outside.

**How it showed.** Two ledgers of three were lost, and the third, which was behind, was forced with `--config`. Followers raised `ledger_contradicted`. When the two disks turned up, the operator put them
back, as that alarm's remedy says. Within a second both had replaced their tables with the forced replica's, with no alarm. Five settled withdrawals had no copy left.

**Cause.** A forced start erases the record of who wrote its entries, so that the other survivors take its copy whatever they hold. A disk that was absent then could not be told from them.

| Option | Verdict (argued) |
| --- | --- |
| Every replica that has more than the survivor raises the alarm | It breaks the documented procedure, in which the operator has just given up the other survivors' data. |
| Only one that starts after the group is serving again | Replicas that are started together race. |
| Keep the replaced tables aside | They are of no use without their Raft log, and nothing bounds the disk that they take. |
| **Only one whose place another disk has taken since** | Chosen. A replica that rejoins on an empty disk already gets a new incarnation. |

**Fix.** A forced start records the survivor's last entry and the incarnations that it knew. A replica that is offered a copy raises `history_lost` and keeps its data, if it has a later entry from before the recovery and the copy names a newer incarnation of it.
The operator can then force a recovery from that disk. The first attempt failed its test, because a copy is of the last checkpoint, which was from before the new disks had rejoined. So a new incarnation is now checkpointed at once.

**Test.** `operations::disks_that_turn_up_after_a_forced_recovery_keep_what_it_gave_up`.

**Cost.** One small row in the tables, which older tables lack. A group that was ever restored or forced waits for one checkpoint whenever a replica rejoins after a reboot. A replica that stayed down throughout, and was never started on another disk, still counts as a survivor and drops its data, as `--force` says.

**Still open.** A model that tried to break this fix found that it fails after two forced recoveries: the second replaces the only record of a survivor, and disks from before the first are overwritten again. Three of three withdrawals were lost, in both runs.
The record should be kept for each recovery. Also, a group that is forced from one returned disk stays down until the other returned folders are moved aside, since their alarms stay. There is no test of either yet.
