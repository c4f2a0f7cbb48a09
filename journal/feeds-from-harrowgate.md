# What Harrowgate streams, and what that costs it

- **Topic:** Legs and the hold list
- **Summary:** Harrowgate streams the hold list to every follower, and its open allocations to builders.

Under the hold list, two streams leave the ledger. Every follower needs the list before it can execute a leg, so that stream is on the
path of every block and of `refusing`. Builders also need a copy of all open allocations, of which each bank may have a million.

## The list, to a hundred followers

Each update is signed, so that relays need not be trusted. Signing for each follower would mean about 6,000 signatures a second
for a hundred of them, and as many turns at the machine's lock.

| Option | Verdict |
| --- | --- |
| One shared run of updates, which each follower joins | A follower that is behind, or comes from another replica, needs its own updates until it lines up with the run. That is two paths, and a hand-over between them. |
| Send on a timer | It adds half the period to every block. Only verifiers get this, every 50 ms, since nothing waits for them until a proof is done. |
| **Share by position** | A new round starts whenever the list or the head changes. Within it, followers at the same position share one update. One path serves all, and followers fall into step by themselves. |

Three replicas and all followers ran in one process, on a 32-core host with a load average of 50, in a development build. A builder
made 50 calls a second for 14 s, beside 3,000 edits a second. It is `examples/ledger_load.rs` with followers added, run once each.

| Followers | Updates received | Signatures | From the builder's call to the follower, p50 and p99 | Edits, p99 |
| --- | --- | --- | --- | --- |
| 1 | 844 | 844 | 3.4 ms, 8.8 ms | 11.8 ms |
| 100 | 82,802 | 830 | 3.8 ms, 6.4 ms | 9.6 ms |

The differences in time are within that host's noise.

## The builders' copy

A model showed that the copy is needed: without it, 200 dependent bad legs cost 200 round trips and not one. Without the settled IDs,
200 repeats of them did the same. The options for sending it were argued, and only the last was built.

| Option | What is wrong with it |
| --- | --- |
| Copy the book under the machine's lock | Every edit and hold waits while millions of allocations are copied. |
| Make the book a persistent map, and keep a version | Every edit and every settled leg pays for it, always, to serve a snapshot that is seldom asked for. |
| Read the stored table | Its rows are written up to a checkpoint late, and it is slow to scan. |
| Replay the banks' updates | They are by bank, have no common order, and lack the drawer and the expiry. |
| **Walk the live book, and remember only which IDs changed** | The copy is not usable until the walk ends. |

The book is already in 256 shards. A page is the next few shards, about 4,096 sources, together with the present value of whatever
changed since the last page. A value may be sent twice, which does no harm, and after the last page the copy is exactly the book.
Sending the changes only after the walk would also be right, but a slow builder could then fall off the end of the 524,288 that are
kept, and start again for ever.

The version counts changes inside the machine, so it is the same on every replica, and a builder resumes at any of them. Only the
count is stored. A replica that has just restarted sends a snapshot to a builder that is behind it.

**A hold is not a change.** A source's amount includes what is held, and the builder subtracts the list for itself. Otherwise each of
its own calls would come back as changes, and it could not tell which of its holds the copy already counted.

**Settled IDs** are read from the stored submissions, in pages. A table of fingerprints would be quicker to read, but every old block
would need a row in it. A new builder therefore reads all history once, and that has to be revisited when history is archived.

The copy is advice. Whatever is wrong in it costs a wrong prediction, and never a wrong answer.
