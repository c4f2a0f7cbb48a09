# A second officer for cash

- **Topic:** Operating
- **Summary:** An approver from genesis agrees to each pay-in and pay-out, and the audit reads all statements up to one moment.
- **Overturned by:** Its lost token, and upgraded chains: [appointing-an-officer](appointing-an-officer.md)

**The problem.** A model that tried 0.3.0 as an operator found that no cash could enter or leave, and that paying another bank took five steps. It also moved 1,000,000,000 coins with one token. A pay-in makes money from nothing, so one token must not be enough for it.

The options were compared by argument, and only those in bold were built. Nothing was timed: these commands touch only free cash, which no hold, commit or builder reads.

## Who approves

| Option | Result |
| --- | --- |
| The operator's certificate as the second factor | It lies beside the operator's token, so it is one person's. |
| The operator appoints the approver, or can replace its token | One officer appoints itself. |
| An appointment signed with the fee key | That key leaves the safe whenever fees are collected. |
| Any number of named officers, of whom any two agree | It survives a lost token, and is the better end state. It needs requests for changes of officers too. |
| **One more party, with a token from genesis that only it can replace** | It can approve and cancel, and ask for nothing. A lost token stops cash for good, and a chain from an earlier release has none. |

The first sketch let the operator act alone wherever no approver's token existed. That would have given every upgraded deployment a single officer. So the exception is stated in genesis, as `singleOfficer`, and only a devnet writes it.

A request sets no cash aside, and is judged again at its approval. Otherwise one officer could tie up a bank's cash, and a balance would have a third part.

## Auditing cash that moves outside blocks

The audit used to read each statement to whatever end it had, and match legs by their block. A transfer has no block, so one made between two reads would have shown on one side only.

| Option | Result |
| --- | --- |
| Number all movements | Each bank would learn how many the others make. |
| Carry unmatched halves to the next audit | A lost half is never a finding in the audit that sees it, and the point's format changes. |
| **Read every bank's last update number and the head at one moment** | Everything before that cut must match. It also replaced the search for a block at which the sums agree, and lets each balance be compared with its statement. The point's format is unchanged. |

## Retirement

The test of legs does not know of retirement, so the main job pays nothing for it. In return no open allocation may name the bank, which one walk over the book checks. Another bank can therefore delay a retirement by not revoking its offer.

## What the work turned up

- A bank that is admitted after a restore starts far above update 1, which the audit and `bank statement` would have taken for a gap. Its first update now has `previous: 0`.
- An admission before version 4 was refused only after it was in the Raft log, which the previous release could then not read. The API now refuses new commands first.
- A bank's rotation of its own token must not wait for a builder like its other writes, since the old token could not read the result.
- Each new token gets a fresh share of a replica and leaves a row for ever, so a bank has 24 rotations a day.
