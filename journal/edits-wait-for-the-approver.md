# Edits wait until a token is vouched for

- **Topic:** Operating
- **Summary:** After a recovery, a bank's revocations are held, and apply only if the approver vouches for the token that made them.

A bank must redo its revocations before it rejoins, since nothing else knows of them. So Harrowgate took them from a token for which nobody has vouched yet. If the restore has revived a leaked token, its thief could revoke too. No cash moves, but a revocation cannot be undone.
The token worked until its bank rejoined if the archive missed the replacement, and otherwise until the replacement had been carried over. A model that tested restores measured 0.3 and 0.7 s for that.

Only the third was built, so the other verdicts come from reading the code.

| Option | What stands in the way |
| --- | --- |
| Refuse such edits, and have every bank rejoin in two steps | It is the simplest rule, and the second way to rejoin already works so. But a program that follows the manual of `709bc6a5` stops after the approval, and its bank would stay frozen. |
| The same, only for a bank that has tried an edit | That program's revocation would fail. If it went on regardless, the bank would again stay frozen, which is at least safe. |
| Hold the edits, and apply them when the approver vouches for that token | No program breaks, and nothing can be drawn meanwhile. But the reply would report an edit that may never apply. Carrying over also sets a bank's redone reductions against the lost ones, so a thief's held reduction would cancel a real one and then be dropped. The held edits need a bound too. |
| Refuse edits only until the archive has been read | It ends the short form alone, and a bank could redo nothing while the archive is away. |

We first favoured the second. But the manual tells every bank to revoke and then rejoin, so it would have stopped each such program in the middle of a disaster. The third's three objections each had an answer.

- **The reply.** It shows the allocation as it is, with `awaitsApprover`. The command ID gets its result only when the edit applies, so a bank whose edits were dropped can send the same commands again.
- **Reductions.** What is carried over always applies in full. It is set against the reductions that were held by then, so a thief's cancels nothing, and a bank's own does not apply twice. At first its result did not say how much had been carried over, and a model that tested this saw a second restore take both (2 of 2).
- **The bound** is 4,096 for each bank, since one command applies them all. A thief can fill that, but the bank then needs the officers anyway.

Protocol version 6 cannot hold edits, so the API refuses them until version 7 is active, which is the first step of a review. Version 5 has no word on tokens at all, and a revived one can revoke there until that step.
