# What the independent check found, and what it first missed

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

## One failure that stands

At `5bc82e2`, seed 503 (a crowd, with freezes and outages) had two pending nonces below transactions that had been accepted and went on to run.

| Read | What the record shows |
| --- | --- |
| 24, with 28 accepted | Nonce 21 was a withdrawal, and its bank was frozen for 0.3 s. Two lost blocks have nonce 20 without it, and then a replacement for 23. The committed block has the original 21 to 28. So they were being refused at the time, and the answer was right. |
| 12, with 14 accepted | The sender had rivals at most nonces from 8 to 13. A rival at 8 that ran until it was denied, and a denial at 11, would give exactly 12. A status 2.1 s earlier shows that the rival at 8 was still running. The denial at 11 is argued: nothing in the record shows it. |

The check assumes that what finally ran was never `refusing`, which is false. Excusing every sender with an open leg would blind it to the stale
reads that it is for, and the record does not have each transaction's status at each read. So it is unchanged, and can raise a false alarm.
Subscribing to every `refusing` status at every node would let it be exact.
