# A block committed over records that a forced recovery had lost

- **Topic:** Restores and recoveries

**Found by** a model that tested recoveries from outside. An earlier entry, [verdicts-after-a-log-recovery](../verdicts-after-a-log-recovery.md), had left the gap open.

**How it showed.** The builder and the verifier were cut off from the log while it was forced on from a replica that lacked a withdrawal. The proof arrived, the block committed, and
Harrowgate paid the withdrawal. No node could derive that block again, so only a restore helped. It also happened when the verifier had already stopped with its alarm, because the builder
held the confirmations. With both groups forced by one command it happened with no cut at all, in one run of 16.

**Cause.** Nothing that Harrowgate checks at a commit named the log's history, and Harrowgate never heard of the log's recovery.

| Option | Verdict (argued) |
| --- | --- |
| The verifier asks the log before it confirms | A builder may hold the confirmations already. |
| Harrowgate asks the log before each commit | Commits would stop with the log, and a recovery can still fall between the question and the commit. |
| Sign the log's recovery into each confirmation | It works, but changes a signature that audits and banks check, and needs that number stored for each old block. |
| Empty the hold list at the recovery | Not enough. A plain payment is not on the list, so an honest builder can open the same block with the same end, and the old submission then matches. |
| **Empty the list, and give later blocks ends that no earlier one had** | Chosen. A block's end is in its manifest, so every old proof and confirmation is worthless, whoever holds it. |

**Fix.** The log's leader reports its last recovery to Harrowgate (`NoteLogRecovery`). On news, Harrowgate empties the list and raises the earliest end past every end that it had named, and past the log's time.
A follower takes a ledger update for a recovered log only after its watchdog has checked its records there (`LogGate`), so a stale builder never learns the list's new epoch. `replica recover`
stops the blocks in flight before it lets the log go on. A forced ledger builds nothing until the log has reported, which ends the race between the two recoveries.

My first plan for the gate was to wait until the watchdog had seen the same recovery as the update. That waits for ever if the log is recovered twice, so two fresh checks also open it.

**Tests.** `forcing::followers_that_are_cut_off_from_a_forced_log_commit_nothing_over_its_lost_records` on real processes, and `version_3::a_block_from_before_a_recovery_of_the_log_never_commits_…` in the ledger.

**Cost.** Every forced recovery of the log rebuilds the blocks in flight, even if it lost nothing. So does the upgrade of a chain whose log was once restored or forced. `replica recover` needs Harrowgate to
force the log. The log's leader reads Harrowgate's head four times a second. The ledger's format is 3.

**Left.** A block can commit while the log is down, over records that are then lost with its disks. Nothing short of making commits wait for the log prevents that. Followers raise their alarm, and both groups must be restored.

So `replica recover` does not compare Harrowgate's head with the surviving log. No choice that it could offer brings those records back, except the archive, and it says so when that reaches further. Followers find the gap and stop,
as `losing_history::followers_stop_when_the_log_loses_records_until_a_restore` shows.

## Forcing the log with `--config`

**How it showed.** With `--config`, a block could still commit over lost records after the order, until the forced log had reached Harrowgate.

**A wrong guess.** This was first put down as impossible to fix, because making the forced *start* wait for Harrowgate stops no commit. That overlooked the order, which can be refused.

**Fix.** The command first has Harrowgate drop the blocks in flight, as `--cluster` does, and calls with the survivor's own certificate. Nothing then commits until a leader of the log reports, which also happens if the order lapses.
If Harrowgate does not answer in 15 s, no order is given, unless `--without-harrowgate` accepts the risk.

**Test.** `forcing::no_block_commits_over_lost_records_before_a_forced_log_has_reached_harrowgate` failed before. It now expects the refusal, lets the command through, and keeps the forced log cut off from Harrowgate.
Two tests that force the log with Harrowgate cut off or stopped now give the flag.

**Cost.** Forcing both groups while all is stopped takes the flag, and 15 s more. A trial on a copy of a log's disk, with the live topology, makes the live chain build its blocks in flight again.
