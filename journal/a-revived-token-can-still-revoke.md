# A revived token can still revoke

- **Topic:** Operating
- **Summary:** After a restore, a bank's replaced token can revoke its allocations for good. This stays open, and the entry lists the remedies and what each would break.

A bank must redo its revocations before it rejoins, since nothing else knows of them. So Harrowgate takes them from a token for which nobody has vouched yet. If the restore has revived a leaked token, its thief can revoke too. No cash moves, but a revocation cannot be undone.
The token works until its bank rejoins if the archive missed the replacement, and otherwise until the replacement has been carried over. A model that tested restores measured 0.3 and 0.7 s for that.

None of these was built, so the verdicts come from reading the code.

| Option | What stands in the way |
| --- | --- |
| Refuse such edits, and have every bank rejoin in two steps | It is the simplest rule, and the second way to rejoin already works so. But a program that follows the manual of `709bc6a5` stops after the approval, and its bank would stay frozen. |
| The same, only for a bank that has tried an edit | That program's revocation would fail. If it went on regardless, the bank would again stay frozen, which is at least safe. |
| Hold the edits, and apply them when the approver vouches for that token | No program breaks, and nothing can be drawn meanwhile. But the reply would report an edit that may never apply. Carrying over also sets a bank's redone reductions against the lost ones, so a thief's held reduction would cancel a real one and then be dropped. The held edits need a bound too. |
| Refuse edits only until the archive has been read | It ends the short form alone, and a bank could redo nothing while the archive is away. |

We would build the second, under a new protocol version, with the upgrade step in the changelog.

**Test.** "A token that was replaced revokes nothing after a restore", in `tests/known-issues`, is expected to fail.
