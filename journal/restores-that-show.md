# Restores that show

- **Topic:** Replication
- **Summary:** A restore raises a generation, never reuses a number, and stays closed for review.

**The problem.** After a restore, a rotated token worked again, a freeze was gone, and a statement's number named another payment. A bank that
resumed with `after` skipped rows without any error. A backup that ran out of space left a whole ledger file, which restored; so did a
ledger and a log from different days.

## Choosing the generation

| Option | Verdict |
| --- | --- |
| The backup's generation plus one, at `restore` | The first guess. Restoring one backup twice gives the same generation twice, and with it the same numbers. |
| The clock, as forced recovery does for terms | Argued. No record is needed, but a promise would rest on a clock, and the two hosts would pick different values. |
| A random value | Argued. Followers could not tell a restore from folders that are older than one. |
| **An online step that sees every replica and the operator's record** | Chosen. It costs one more command, and it is also the only place where the two hosts' backups can be compared. |

## Numbering updates

Nobody knows how many updates were lost, so no offset from the backup's last number is safe. Asking banks to send a generation with `after`
would leave every existing client silently wrong. So the number itself carries the generation: generation `g` counts from `g` × 10^14.
A power of two reads better in hex, but statements are opened in spreadsheets, which keep 15 digits. Updates are still stored at dense places, and only
the API translates, so the stored chunks of 0.1.0 did not change.

The price is that numbers jump. The first update after the jump names the one before it, so a reader can still prove that it has missed nothing.
The audit had fetched pages in parallel at computed offsets, and now does so only within the last generation.

The `restored` update has to be written before anything else that the restore causes. Dropping the old holds completes the revocations that
waited for them, and those updates would otherwise take numbers from the lost period.

For a number from a generation that this history does not descend from, the answer is to start again from 0. The tempting answer is the last number
before the gap. It is wrong when that generation came from an older backup, because the bank discarded the rows in between.

An allocation's ID already hashed the time and the owner's token beside a counter, so a repeat needed the same millisecond. The counter now jumps too,
which takes the clock out of it.

## Closing the ledger

Denying legs during the review would refuse good withdrawals for good, so they wait, and the chain stalls at the first one. Stopping all blocks
would have been simpler, but plain payments need no bank's consent. Reopening by token was ruled out, since the operator's token can be one of the revived ones.

## Pairing

A manifest beside the two files would be a third file to lose, and backups of 0.1.0 have none. Both files carry one random ID instead, and
`restore` reads the ledger's head and the log's end out of the files themselves, which works on old backups too. It costs one more
read of both files at a backup and at each restore. A checksum on each piece had not been enough: a file that lacked a whole piece passed, so it now ends with a digest.
