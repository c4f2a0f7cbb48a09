# The independent check on protocol version 2

- **Topic:** Testing
- **Summary:** What that check needed for protocol version 2, and found there.

Version 2 changed how legs are judged, what a send answers and which disks may be lost. The check was brought up to date from the
documents alone. All figures are from one 32-core machine at a load average of 120 to 190.

## What it found

| Finding | Steps | Outcome |
| --- | --- | --- |
| Two equal sends both got the hash | Put the same bytes twice in one batch, while the node's call to the log is slow enough to be sent again. It happened once in each of two 150 s runs of `random`, one of them under a cut of 0.3 s. | Fixed. After a retry, every equal send took the first copy for its own. Now only one can, and `equal_sends_succeed_once_although_the_node_appends_them_all_twice` failed before that. |
| A `pending` balance, slot or call left out accepted transactions, with no error or mark | Stop every builder, and read. One run had 211 such reads. Another showed a balance of 0 with 11 payments accepted, on a healthy cluster. | Fixed. Such a reply is marked stale even when Harrowgate answers, and idle time no longer counts as waiting for the hold list. |
| Reads went back between nodes | Any run: from 1 to 81 times. | Known, and fixed meanwhile. No unmarked read has gone back since. |

It found no wrong denial, stray hold, lost entry or leap in time.

## Judging a denial from outside

The old check excused `allocation_insufficient` unless the allocation had 10,000 times the amount, since other legs' holds were hidden.
That would pass a withdrawal that its own stale hold had denied. With a hold list, every hold ahead of a committed denial has settled, so
the statement shows them all. What remains unknown is the refused transaction's turn, and the moment at which it was judged.

| Option | Outcome |
| --- | --- |
| Have each aimed case state its expected outcomes | Not tried. A freeze or a retry changes them, so the cases could run only on a calm cluster. |
| Read the turn from the manifest's denials | Not tried. It gives a place among the hold list's entries, on the product's own word. |
| Bound the turn by real time, and try each one | Chosen. What was ready before the send ran earlier, and what was sent after it was ready ran later. Sends that wait for each other get an exact turn. |

The payout contract's leg is worked out for each possible turn. So the aimed cases only send, and run all through every scenario.

A wrong guess: the allocation's states were first taken up to the time of the refusing block's commit. That includes the commit itself, so a
later leg that took the last unit excused the denial of an earlier one, which is the very bug to be found. A doctored record showed it.

`refusing` may change, and a hold may go unspent, only if a block is lost. Outsiders cannot see every lost block, so the check takes any freeze
or lapse in the right span of heads for one. From 23% to 88% of a run's `refusing` replies had no such excuse, and each run prints its count.

## Do the scenarios reach their cases?

| Planted in the product | Result |
| --- | --- |
| Any four answers of five are a quorum | `bad-disks` lost blocks in each run, and nodes raised `history_lost` and `ledger_contradicted`. |
| No tombstones, blocks dated from their parents, and going on past a wrong prediction, in one build | Five checks failed, as they saw hashes get a second outcome. The other two bugs did not show in that one run, which had an interval of 400 ms and no faults. |

At first only the old disks showed the weak quorum. In three runs the wiped replicas had been refilled whole before their leader was cut off, also
with slow syncs and with a longer log. The cut had waited for their files to reach a size, which came too late. It now comes at their third write,
and in both runs since, the half-refilled disks lost blocks.

## False alarms

- **"Harrowgate's time is 508 ms behind."** That was one read just after an election. The time stands still until a stamped entry is applied,
  and nothing promises otherwise. The rule is now that each value was the true time when it was set, which needs no stopwatch.
- **"A send that its sender cannot afford was accepted."** Admission leaves that to execution while transactions wait for Harrowgate, as
  documented. Under load such a send must now end refused, and on the quiet cluster it must still be turned away by name.
- **"Blocks were lost with no freeze or lapse."** After an outage of the log, every hold ended when an edit had waited 6.1 s of 8. A lapse had just been
  allowed up to one finality time early, and the check now allows exactly that. Harrowgate's manual had named only outages of the provers.
- **"The ledger has no commit of block 1."** Empty blocks never stop, so one committed between two reads of the opening books.
