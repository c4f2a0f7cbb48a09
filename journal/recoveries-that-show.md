# Recoveries that show

- **Topic:** Replication
- **Summary:** Banks see a forced recovery of the ledger as they see a restore.
- **Overturned by:** Their numbers: [recovery-numbers-came-from-the-operators-clock](bugs/recovery-numbers-came-from-the-operators-clock.md)

[A restore shows](restores-that-show.md) to every bank. A forced recovery of the ledger can lose the same things, and did not show. A test on real processes lost one allocation and one token's rotation, and
forced the group on in each of the two ways. Both times the leaked token read its balance again. The docs said only to "have each bank reconcile".

## When it takes effect

With `--config`, one replica changes its tables and the others copy them, as in a restore. With running replicas, nobody knows beforehand who will lead. All verdicts here are argued.

| Option | Verdict |
| --- | --- |
| Raise the generation | It is part of the identity that both groups share, and is fixed for a process's life. The log would have to restart, and every follower would drop its data, usually for nothing. |
| The command sends a ledger command once the group runs | Banks get in first, and the command can die in between. |
| The leader that the waiver elected proposes it first | It can die after its blank entry. Absent replicas can then return and elect another, which knows of no waiver. |
| Close only if a mark shows a loss | An old disk on a rebooted machine has no mark. |
| **A leap of the term between two entries** | Chosen. The term had to leap anyway, and no leader can commit anything without committing the leap. Each replica sees it at the same entry, in a replay too, and no format changes. |

A forced term is the Unix time in seconds times 2^20, and at least 2^20 above the last. A million failed elections in a row would look the same, and would only close the ledger for a review.
The two forms used to take yesterday's time and today's, so that the second always won. Now the later one wins, because the numbers need the true time.

## Which numbers

The first idea was a fixed step, or a count of recoveries. Both fail when the operator forces one disk, thinks again, and forces another: the second knows nothing of the first, and takes the same numbers.
A restore has `bootstrap.json` for that. Here only the time is sure to have moved. A generation's range already lasted 49 years at 64,000 updates a second, so a recovery jumps to where the present
second begins at that rate. The hold list's epoch and the sources' version, which had the fixed step, now follow the same base. If an earlier recovery's clock was ahead, a step of 2 × 10^10 is the fallback.

A number in the gap is either from the lost end of this history, or from a recovery that was itself undone and may have kept less. The second kind lies past the base of the last moment that this history
kept, and gets `resumeAfter` 0.

## Wallets

A forced log can lose accepted transactions, and a forced ledger finalized blocks, so wallets must hear of both. Adding recoveries to the generation would have given them one
number to watch. But the next restore must exceed it, and cannot know of recoveries that were lost with the disks. So there is a second number, which also covers restores:
the sum of the times at which each group was last forced. The later of the two times would read better, but would not move if the other group's clock had been ahead.

## What remains

- A majority of old disks on rebooted machines goes on with no operator, so nothing leaps.
- `reopen` names only the generation, so a call that was held up from before a recovery until after it would count.
