# What a restore with no witness cannot know

- **Topic:** Restores and recoveries

Release 0.5.0 listed two things as open bugs, with tests that were expected to fail. We looked for a fix to each again, found none worth having, and moved them to [the limits](../../docs/limits.md#what-no-system-can-do). Their tests now assert what does hold.

## An unknown hash after a restore from a backup alone

With the archive and every rpc node's disk gone, nothing has the hashes from before the backup's window. A node answers -32002 for any hash that it cannot find, and that answer is true.

| Option | Why not |
| --- | --- |
| Answer `null`. | A wallet may then pay again for a payment that was final. |
| Put the index in each backup. | It would work, since manifests commit to the index. But the index in use is projected at 0.8 TB after a year at 1,500 transactions a second, and each backup would copy it. That is the archive under another name, and a second store costs less. |
| Tell by the sender's nonce. | A question has only the hash. A send has the bytes, and is already judged in that way. |

So this is a limit of a backup that stays small, and not of every system. `after_a_restore_from_a_backup_alone_no_node_gives_a_false_null` asks for a payment from before the window and for a hash that was never sent.

## A lower recovery number

The number is a time, raised past every one that is known. A recovery on a machine whose clock was ahead takes a high one. If every trace of that is lost, two runs that differ only in how far ahead it was give the restore the same inputs.
[The first fix](a-restore-lowered-the-recovery-number.md) tried a margin, and ranking by the generation. A counter in place of the time would be worse, since it would repeat the lost number exactly.

One witness was left out: the clients. `bootstrap --last-recovery` takes the highest number that any of them has seen. That is the sum of the two groups' numbers, and a restore gives both groups the same one, so the command raises each past half of it.
Taking the sum itself as the floor would have put both numbers some 57 years ahead, and banks' update numbers are derived from them.

**A mistake in the old test.** It compared the ledger's own number with the sum that wallets saw, after a recovery of the ledger alone. The sum had in fact risen there, since a restore also numbers the log.
The new test makes both numbers a day ahead, so that the sum does fall, and checks the generation and the flag.
