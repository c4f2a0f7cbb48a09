# What the independent check got wrong about 0.2.0

- **Topic:** Testing
- **Summary:** Which of that check's assumptions stopped holding, and what replaced them.

The check was written for 0.1.0. Some of its assumptions stopped holding when reads, the log's files and the archive changed.

## A read no longer bounds the ledger's time

`the_ledgers_time_never_leaps` required each time to have been stamped after the start of every read that gave an earlier one, within 250 ms.
That held while a read wrote an entry. A [read now writes nothing](read-index.md), so it can begin after the next entry was stamped, and still give the earlier time
until that entry commits. On a machine with a load average near 300, five of five finished runs of the scenarios outside CI failed, by tens of milliseconds or a little more.

A wider allowance would have hidden a slow clock, and would still fail under a slow disk. So the bound now comes from commands: one that was answered before a read began
was stamped after it was sent. The five records pass it. One was tried further: it passes with an allowance of 50 ms, and with every time moved back by 300 ms, 629 of its 1,559 reads fail.

## A group's time can lag by a round trip

`timestamps_keep_their_rules` failed once, by at most 33 ms past its 250 ms. At the devnet's start one log replica took the time from a slow answer, 308 ms behind, and the group
went on about that far behind. A replica takes the earliest time that an answer allows, because an early expiry cannot be undone. So the rule stays, and the manual
now states the lag. The allowance stays too, so this check can fail on a badly overloaded machine.

## Scenarios could pass without testing anything

- `damaged-blobs` flipped a bit in the log's oldest linked file. While that file is also in the Raft log, a start reads it, and the replica stops before any follower asks.
  It now waits for a file that has left the Raft log, requires the replica to become ready, and cuts the followers off from the other replicas.
  The count of links cannot tell such a file, because the fault injector holds a link of its own.
- Its rpc half took any read of the archive as proof that the damage was met. Now the archive is away first, and exactly the damaged block must be an error.
- `archive-away` never made sure that anything had been dropped, and no command stated its time. `past-the-window` replaces it, and requires an old receipt and an old statement to be out of reach.
