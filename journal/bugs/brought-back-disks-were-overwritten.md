# Disks that were brought back after a forced recovery overwrote themselves

- **Topic:** Restores and recoveries

**Found by** a model that tested the operator's tools from outside.

**How it showed.** Two ledgers of three were lost, and the third, which was behind, was forced with `--config`. Followers raised `ledger_contradicted`. When the two disks turned up, the operator put them
back, as that alarm's remedy says. Within a second both had replaced their tables with the forced replica's, with no alarm. Five settled withdrawals had no copy left.

**Cause.** A forced start erases the record of who wrote its entries, so that the other survivors take its copy whatever they hold. A disk that was absent then could not be told from them.

| Option | Verdict (argued) |
| --- | --- |
| Every replica that has more than the survivor raises the alarm | It breaks the documented procedure, in which the operator has just given up the other survivors' data. |
| Only one that starts after the group is serving again | Replicas that are started together race. |
| Keep the replaced tables aside | They are of no use without their Raft log, and nothing bounds the disk that they take. |
| Only one whose place another disk has taken since | The first fix. A replica that rejoins on an empty disk already gets a new incarnation. |

**The first fix** recorded the survivor's last entry and the incarnations that it knew. A model that tried to break it found that it failed after two forced recoveries: the second replaced the only record of a
survivor, and three of three withdrawals were lost, in both runs. A list of such records would have mended that case. But the rule still let a disk be overwritten unless something spoke against it, and a forced start still
erased the authors, which are the only evidence of what an earlier `replica recover --cluster` gave up.

**Fix.** The rule is now the other way round. A forced start [asks every member for its last write](an-unused-order-to-force.md), and only a disk with exactly that write is given up. Any other is checked like every copy:
against the authors, which a forced start keeps, and against the gaps that forced starts have jumped over. Beyond 16 gaps the oldest are joined, which errs towards keeping a disk.

**Tests.** `operations::disks_that_turn_up_after_a_forced_recovery_keep_what_it_gave_up`, `disks_that_turn_up_after_two_forced_recoveries_keep_what_the_first_gave_up`, and
`evidence::tests::no_number_of_recoveries_hides_what_the_first_left_out`.

**Cost.** Two small rows in the tables, which older tables lack. A group that is forced from one returned disk waits until the other returned folders are moved aside, since their alarms stay. The manual now says so.
