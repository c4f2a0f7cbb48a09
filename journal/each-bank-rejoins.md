# After a restore, each bank rejoins by itself

- **Topic:** Operating
- **Summary:** After a restore, the review goes on for each party until it has acted, and `reopen` freezes the banks that have not.

## The problem

Release 0.5.0 read the lost history from the archive, ended the tokens that it had ended, and then reopened for everybody. Two scripts on real processes showed what that misses.

- A bank replaced a leaked token during a 4 s outage of the archive, and got the usual answer after 3 s. The replicas were lost 1 s later. The restore needed no risky flag, `reopen` said nothing, and the leaked token took all the bank's cash. A slow first snapshot leaves the same gap.
- A bank revoked an allocation after the backup, and the archive had that. The replay carried over only tokens, freezes and blockings, so a new withdrawal drew all 500 coins.

The first cannot be mended by reading more. The restored state and the archive are the same whether or not the token was replaced. Only the bank knows.

## The options

| Option | Why not |
| --- | --- |
| Refuse a change of tokens while the archive is away | A leaked token would stay alive through every outage. |
| Have each bank prove a key | Keys leak and are replaced too. |
| `reopen` refuses until every bank has a new token or is frozen | The slowest of 1,000 banks would decide when wallets can pay again, or the operator would freeze and unfreeze each by hand. It remains the rule under version 5, whose frozen rules allow nothing better. |
| `reopen` uses the ordinary freeze | A frozen bank cannot revoke, so its revived allocations would be open between the unfreezing and its first command. Lifting one freeze would lift the other. The next restore would also carry it over as the operator's. |
| Demand a new token of every bank | The safety lies in the approver's check of the hash with the bank, which is the same for an old hash. A new token would only make 1,000 banks redeploy a secret after each forced recovery. |
| A bank returns as soon as the approver has vouched for its token | This was our first design. But a bank whose token was lost or ended has had no way to revoke before that moment. |
| `reopen` refuses until both officers have new tokens | It would be sound. But holding an officer back is the same mechanism as holding a bank back, and then the chain waits for nobody. |
| `reopen` vouches for the operator's token in `cluster.json` | The manual lets an operator replace its token and leave the old one in that file. That is just the token that must not be vouched for. |

## The decision

The review goes on for each party until it has acted, in one row of the state machine (`rejoining.rs`, version 6). A bank needs two things: the approver has vouched for its token, and it has said that it has redone its restrictions.
If it asks with a token that still works, one approval gives both. Until then it can only restrict, reads nothing, and counts as frozen once the ledger has reopened. An officer's token works only with the operator's certificate until it has rejoined.

This replaces the rule that the archive clears an officer's token, and the wait for that in each read.

**A thief who acts first** gets a request that the approver refuses. It can end the revived token, and revoke, which gains it nothing. It has one request at a time for each way of asking, so it cannot fill the queue, and approving the bank's own token cancels its requests.

**A chain that is restored at version 5** can activate version 6 during the review, which puts every party in doubt and reads the archive again. Otherwise `reopen` waits for every party, and for each lost edit to be redone.

**Edits are carried over too,** so that a bank that rejoins carelessly loses less. Tables alone cannot tell a reduction from a draw. Capping each allocation at what the lost history had left would have refused every lost withdrawal that a wallet sends again.
Commands alone would count refused and repeated ones. So the commands say what was asked, and the replayed tables bound it. That bound alone was wrong in two ways, since it cannot tell why an allocation shrank. With 10 in the backup, a top-up of 5, a reduction of 5 and a draw of 4, it reduced by 4. And a refused reduction whose result had left the disks counted as far as legs had drawn.
A model that tested restores found three more: reductions in two successive histories were not added up, a backup from during a review dropped all later ones, and an edit that only a snapshot showed was missed. All came from reading commands in entries.
So the search now adds up the edits that applied from each lost history's own rows of results, in the archive if need be, and carries over the net. Those rows include what a history inherited. It subtracts the same sum the other way round, since a bank may have redone a reduction under a new ID, and a newer backup may have one that a lost history had carried over. Replaying from the backup would give the same, but takes hours for each day of a busy ledger. Redoing the gross reductions would spend an allocation that its bank had kept alive by top-ups.
A removal of a confirmer counts only if the replay shows its approval, since one officer can ask for it, and it takes a check away.

**An answer no longer hides a late upload.** After 3 s it is `not_archived`. It has the code of `unavailable`, because a program that took it for a refusal would throw its new token away.

## What a tester found in the first version

A model that tested it on real processes found three faults.

- Release 0.5.0's `reopen` opened upgraded replicas at version 5, and a replaced token then moved 1,000 coins. We had put the check in the command, because only that can tell an old devnet. Harrowgate now checks, and refuses the old call.
- With old entries removed as the manual allowed, no edit was carried over, and nothing said so. The search took the first piece that was left for the beginning. It now compares that with the history's first time, falls back on the tables, and makes `reopen` refuse.
- A refused reduction of 5,000 took back a lost draw of 300, and a second recovery within one review reduced by 100 twice.

## The cost

- Each waiting leg of a bank that has not rejoined is refused for good. The operator chooses when to reopen.
- Every forced recovery of the ledger takes one approval for each bank, even if nothing was lost.
- The search reads the entries of the whole lost period, and not only those after the last snapshot.
- A participant's key or a service key that was replaced in the lost period was not carried over at first. [That came later](keys-after-a-restore.md).

## How it is checked

`no_bank_goes_on_with_an_old_right_and_every_bank_returns` runs 200 seeds of 400 steps, with restores to any earlier state, no archive, and thieves who have every replaced token. It fails at once if no party is put in doubt. Each other rule has a test that we saw fail with that rule taken out.
