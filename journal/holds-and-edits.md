# How edits wait for holds

- **Topic:** Legs and the hold list
- **Summary:** An edit that waits is three fields of its allocation, not a queue.
- **Overturned by:** How holds are keyed and when they end: [hold-list](hold-list.md)

**Problem.** A held leg must pass the commit's test whatever its banks do next, and several edits can be pending
on one allocation at once. Everything here is argued, and then checked by the seeded property test in
`crates/ledger/tests/ledger/properties.rs` (100 seeds of 400 steps). Nothing was built both ways.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| How to store waiting edits | A queue of edits, replayed when holds end; or three fields (cash wanted back, acceptance withdrawn, closure) | Fields. A queue is unbounded, and each replayed edit could fail after the bank had been told it was taken. One function, `Allocation::resolve`, runs after every edit and every ended hold. |
| What the commit tests for a held leg | Everything again; or nothing | Nothing. Hold, check and commit share `test_legs`, and a held leg passes it. The guarantee is then a matter of who may end a hold, and not of two tests agreeing. |
| A reduction whose cash gets withdrawn first | Fail it; or take what is left | Take what is left. The bank wanted less exposure, and has it. |
| An empty allocation | Stay live; or end as `spent` | End. Otherwise memory grows with every allocation that never expires. The cost is that a top-up can lose a race with the last withdrawal, and gets `allocation_spent`. |
| Deposits | Their own records and holds; or an allocation that pays the backing account | An allocation. Cancelling, freezing and holding needed no new rule. |
| A denied transaction's other holds | End them; or leave them | Leave them. A payment signed again with the same reference shares its hold, and ending it would break a promise made to the other transaction. They end when the head passes. |

Three cases nearly broke "a held leg passes":

- **One ID held on two sets of terms**, by rival blocks. After one settles, the other's hold would have let the ID settle
  twice. Settling now ends every hold on that ID, which is also why a commit of held legs reads nothing from disk.
- **A hold for zero.** Waiting until `held` is zero would have let the allocation end under it. Holds are counted.
- **A mass expiry.** At most 1,024 allocations expire per command, so that banks are not stalled. Legs and edits
  therefore compare `expiresAt` with the time themselves, and do not trust the state.

A doctored copy of a committed block was first going to be answered `committed`, since the head holds its hash. But
that is the only kind of submission that an outsider can get hold of, and telling them that altered legs were
committed would be false. Each commit keeps its parent's record and confirmers, and a copy faces the same checks.
