# One home for the holds

- **Topic:** Legs and the hold list
- **Summary:** The ledger's rules are a crate with named forks, and one module owns the hold list.

**The problem.** Notices, deadlines and the fixes for lost orders all change the hold list, and a review of release 0.5.0 found that hard to do safely.

- The ledger's rules were 9,500 lines inside the crate of its server. Nothing kept a clock or a socket out, and some rules were outside the machine, where the simulation does not run them.
- The ledger compared bare version numbers in 44 places, in 26 files.
- Six of its 29 fields decided how the list grows and shrinks, and any of 43 files could change them.
- Two policies that no deployment may use sat in nine files on that path.

**What changed.**

| Change | What it gains |
| --- | --- |
| The crate `ledger-rules`, over `machine` | The rules can reach no I/O. `machine` also has the rows of segments, which the ledger's history writes; fetching them stayed in `retention`. |
| Every branch asks for a [named fork](named-forks.md). | A reader sees which rule a branch belongs to, and `fork.rs` lists what each version changed. |
| `Holds` owns the six fields, which are private to its module. | Time, a commit, a write, a builder's call and a loss each have one way in. Notices can replace `edit_wait` behind `write_or_queue`. A missed deadline is one more cause of loss, found in `pass_time_for_holds`. |
| The machine opens no block during a review (version 6). | The simulation runs the rule, and catches its removal. The replica's own check remains only for older versions. |
| Harrowgate tells the operator of each loss (version 6). | A checker can excuse just those blocks. The update comes at the mark and not at the cut, because [results are taken back then](bugs/lost-results-waited-for-a-verifier.md). |

The rules that release cash or tell a party are still methods of `Ledger`, in that module. Giving `Holds` a context with the book, the feeds and the schedule would have been most of the ledger under another name.
A review's passes stay outside the machine, since they need the ledger's secret key.

**The policies.** Commit `cffc3f29`, which is release 0.5.0, is the last release with [`rebuild` and `budget`](leg-policies.md). The plan was to keep only the hashed field. But recorded entries and old devnets' folders use both, and must give the same tables.
So about 30 lines stay in `old_policies.rs`, and have no effect from version 6 on. The flags and the builder's predictions are gone.

**How we know that nothing changed.** The recorded entries stopped at version 3, so nothing pinned the rules for lost blocks. Release 0.5.0 has now recorded 2,400 random steps, and they give its tables byte for byte.
The first recording passed and proved little: its builder opened no block after a kept order, so only 7 blocks committed, and none at version 5. The test now counts the rebuilt blocks that commit.

## The load test's stale reply

`ledger_load` once stopped on a `Stale` reply that nobody could explain. A slow call is repeated at another replica, which passes it on. The copy that comes second has nothing to add, so it is stale, and its reply can arrive first.
`the_legs_of_a_large_extension_are_replicated_once_however_often_they_are_sent` shows those replies. A real builder then reads its entries from the feed, and the load test now allows for it too.
That cause was read from the code. One run of 20 s on two cores did not bring the reply back.
