# What the independent check found, and what it first missed

- **Topic:** Testing
- **Summary:** A check that knows only the documents and the public interfaces, and what it found.

The check knows only the documents and the public interfaces. All figures here are measured, on one busy machine.

## Thirty clean runs hid a data loss

About thirty runs of random faults passed, with flipped bits and truncated files among them. The nodes' logs showed why
that proved little: no run had written enough to compact a Raft log or copy a replica's tables. So payments were given
100 kB of data each (`--bulky`), and one of the first two such runs left an rpc node with no blocks from 99 to 187.

The cause is in recovery. The table store takes an unreadable record in *any* journal for a torn last write, drops the
rest of that journal, and goes on with the next. Small runs have one journal, where that is right. With two, rows vanish
from the middle while the newest checkpoint is intact.

| On a ledger with 155,000 allocations and two journals | Result |
| --- | --- |
| The older journal cut to a third | Ready, and 20 of 31 sampled allocations missing |
| One bit flipped just before a row's key, 6 tries | 5 times ready, with 27 of 31 missing |
| One bit flipped at random in its first half, 8 tries | 6 stops, 1 harmless, 1 ready with 26 of 31 missing |

The lesson: a disk fault test is only as good as the variety of files on the disk. `old-journal` makes this case on purpose.

## Wrong guesses in the check itself

- "A damaged node that stops has found the damage." The first `old-journal` run passed, because the ledger had started on
  its bad tables and then panicked. A panic now counts as a violation.
- "Doctoring an old submission tests P5." Its height is taken, so it need never reach the check of its legs, and no
  outsider can get a proof before its block commits. So a run ends by winding Harrowgate back to an early disk.
- "Checking replies is enough." An allocation that wrongly reads as missing gives an error, which no check looked at.

## No stopwatch

The bound on a bank's wait is checked on the ledger's own stamps: a wait is too long if the ledger stamped other work well
after the deadline and well before the wait ended. So the check passes on two shared cores, and an outage of Harrowgate
needs no special case.

## A quiet cluster still changes

On eight machines `nodes_agree` reported that ledger replicas differed. They did not: allocations left by an earlier run
were expiring between the reads of one replica and the next. Waiting for quiet would take as long as the longest
lifetime, and leaving out older allocations would compare less. So the statements are read once more at the end, and each
replica's books are brought forward through the expiries that it had not yet shown. With no expiry nothing changes, and any
other difference still fails. It passes on a cluster with 70 expiries a second.

## A few hundred calls a second missed the fast paths

Pacing and screening start at 10,000 transactions a second, a table copy at 64 MiB of Raft log, and a snapshot at
300,000 records. The check reached none of them on purpose, and sent no batch of sends.

| Option | Outcome |
| --- | --- |
| Run `kestrel bench` beside the check | Not tried. Its transactions are not in the record, so no balance could be recomputed. |
| Sign a burst first, then send it in batches | Chosen. One Python process gets up to 33,000 accepted in a second, and every older check applies to each of them. |

The price is that the load comes in bursts of up to 4 s, so a rate that is held for minutes is left to `kestrel bench`. No metric says that a draft is paced, so the rate is the only evidence of it.

Builders and verifiers share one executor, so a wrong rehearsal would be confirmed by all of them. Only a recomputation from outside
would see it. So the crowd pays the operator, counts in hot storage slots, and reads balances that the previous few transactions
changed, and six wallets pay each other more than they can all afford. None of this found a wrong answer.

A scenario that fails to reach its case now fails: the first `copies` run filled a ledger's Raft log to 60 MB, just short of compaction, and said so.
A copy of 127 MB is brief, so the copier is paused when it logs the start, and the faults are done meanwhile.

## Four false alarms

- **"A lost block's transaction was never committed."** It had been refused, at a *lower* height: the block's parent was lost too, and
  the new parent spanned more of the log. Refusals now count from the head that the node had, not from the lost block's number.
- **"A bank waited past `closesBy`."** That promise belonged to an earlier wait, which a top-up had ended. The hold was then rightly renewed, and an
  expiry waited 6.8 s of the 8 s allowed. A promise now binds every wait but those that provably began after it was given, on the ledger's clock.
- **"A verifier died with no message."** It was paused just when the shell that had started the run in the background exited, and a paused node
  started the same way died of `SIGHUP`. A crash's note now has the exit code.
- **"`pending` missed an accepted transaction."** One batch had two with the same nonce. The first, a withdrawal, held the nonce in the draft
  until a freeze denied it, and only then did the second run. So a transaction with an earlier rival must show in `pending` once the rival's
  refusal is final at that node. Every other must still show at once.

## A low pending nonce that was right

At `5bc82e2`, seed 503 (a crowd, with freezes and outages) had two pending nonces below transactions that had been accepted and went on to run.

| Read | What the record shows |
| --- | --- |
| 24, with 28 accepted | Nonce 21 was a withdrawal, and its bank was frozen for 0.3 s. Two lost blocks have nonce 20 without it, and then a replacement for 23. The committed block has the original 21 to 28. So they were being refused at the time, and the answer was right. |
| 12, with 14 accepted | The sender had rivals at most nonces from 8 to 13. A rival at 8 that ran until it was denied, and a denial at 11, would give exactly 12. No stale prefix of the final history gives 12, since 12 was parked and ran with 11. The denial at 11 is argued: nothing in the record shows it. |

The check assumed that what finally ran was never `refusing`, and the documents say otherwise. `second-chance` now makes the second case
on purpose, and the node pushes `refusing` for the very transaction at which the nonce stops.

The exact rule is short. If the pending nonce is n, every lower nonce is used, so an accepted transaction with nonce n is not parked.
It must be `refusing` at that node. The work is in knowing when it was.

| Option | Outcome |
| --- | --- |
| Excuse every sender with an open leg | Not tried. It would hide the stale reads that the check is for. |
| Subscribe to every status at every node | Not tried. A crowd would make 150,000 pushes a second (argued), and one Python process is already full. |
| Allow a push to be late by some fixed time | Not tried. It is a stopwatch, and fails on a busy machine. |
| Subscribe to `refusing`, and poll those hashes for the end | Chosen. A refusal began after the sending of every transaction that was pushed before it. That bound lay a median 0.06 to 0.14 s before the push, and 0.8 s under a crowd. |

Status polls give a test of the method: in four runs, no poll saw a refusal that was never pushed, or saw one before its bound.

Two wrong guesses:

- **"Every refusal is pushed as it happens."** While Harrowgate is silent the status is `unknown`, and nothing is pushed until it returns. So these blind
  spells are recorded. A refusal pushed after one counts from its start, and only within one does `pending` state keep the older, looser rule for rivals.
- **"Any refusal of that transaction is an excuse."** A doctored record got through, because the transaction had just been `refusing` with
  `nonce_used`. That reason means that the nonce is past it, so it excuses nothing.

The rule still took the node's word, so a refusal made up and then taken back would have hidden a low nonce that the first check caught. Now a
denial excuses only if the transaction's legs could have had it, and `earlier_transaction_refused` only if an earlier one could have been refused.
Refusals for funds or the drop budget are still taken on trust, since they depend on drafts that the record does not have.

## Limits and rare rules

A fresh list of promises showed that the load never sent types 1 and 4, nine of the door's flaws, or anything at a limit. It does now. Two guesses at
bugs were wrong: a parked transaction does run when an *authorization* uses the nonce before it, and an authorization in a refused or lost transaction leaves no trace.
Under a crowd few authorizations are valid (102 applied, in 6,035 transactions of type 4), since their nonces are signed seconds ahead.

The first run found three errors that the documents gave wrongly. Too many subscriptions on a connection gets -32006 on both APIs, and too many
percentiles -32602, where -32005 was stated or implied. Both errors say what is wrong, so the documents and the check were changed, and not the product.

## The upgrade, as written

A deployment of 0.1.0 with 40 nodes was stopped under load, with 2,601 transactions open, and started on `5bc82e2`. The record across the stop passed all 47 checks of the time.
On a smaller one, a backup by 0.1.0, the upgrade, a restore, a replacement and a forced recovery each worked as documented.
The first try at the backup failed, because the deployment's folder had been moved and `cluster.json` held absolute paths. Every test had used the folder where `init` left it.

## A stale read that needed no partition

Partitions on real machines found that a node cut off from the log answered `pending` calls and storage reads from its old draft.
The check for that existed, and no local scenario had set it off. A stale read needs three things at once: a transaction is accepted,
one node has not got it, and that node cannot reach the log for the 3 s that it tries. Random faults seldom leave the log away for that long.

| Option | Outcome |
| --- | --- |
| Only take away the log's quorum | Not tried. Nothing more is accepted then, so a draft is stale only if a record was just on its way. |
| Only pause the rpc node | Not tried alone. Its sockets go on receiving, and on waking it can reach the log (argued). |
| A proxy on each link, or network namespaces | Not tried. One means rewriting the devnet's topology, and the other needs privileges that CI may lack. |
| Pause the node, restart the log, send at the other node, kill the log, wake the node | Chosen, as `missed-records`. The restart closes the paused node's feed. |

With seed 806, a build from before the fix failed `pending_state_has_what_is_accepted` 13 times. `b1721f9` gave -32002 to each call and storage
read that waited for the log, and passed. No check was changed, and CI's short run now has the scenario.

One surprise: the node that had *accepted* the transaction also answered without it. The log was killed as soon as it had answered, presumably before
its feed had brought the record back. So a log that dies at the wrong moment was enough, with no partition at all.

## Blob files

Large values moved to blob files, whose contents no start reads. A random flip proves little there, as the damaged replica is wiped 6 s later, perhaps unread.
`damaged-blobs` makes sure of a reader, and fails if none met the bit. In its one run (seed 807) the log replica stopped with `is damaged`, and
every follower replayed the log from the others. The rpc node gave an error for one block and the right answer for the rest, but it kept running, and its log
spoke only of a checksum. So it costs no right answer, but an operator is not told to replace that disk.
