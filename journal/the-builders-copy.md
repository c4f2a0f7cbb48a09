# The builder's copy of Harrowgate's book

- **Topic:** Legs and the hold list
- **Summary:** A builder predicts Harrowgate's answers from its own copy of the book.

**Problem.** Under [the hold list](hold-list.md), Harrowgate stops at a builder's first wrong prediction. So each mistake costs a round trip,
and any mistake that a wallet can make the builder repeat is a way to slow the chain. The copy need not be right for safety. It has to be
wrong only rarely, in ways that nobody can repeat for free.

## What the copy is made of

Harrowgate judges a leg on its book, less the holds before it. The feed of sources gives the book as of some committed block, and leaves
out holds, which change with every leg. The builder subtracts the rest itself: the legs of its finalized blocks past that one, and the held
entries after them.

| Choice | Why not the other way |
| --- | --- |
| The chain reports every answer that it executes, with its index. A lower index means a rewind. | Reading the pending block's entries at each step is linear in the block, many times a second. Counting only the builder's own predictions leaves a standby with nothing when it takes over. |
| A finalized block's legs replace the entries that it covers | A block that was derived from its manifest never passed through the predictor. |
| No legs are judged while the copy's head is past the builder's | The copy has then paid legs that the builder still counts as held, and a good leg would be predicted denied. A second cursor would avoid the wait, but the commit is on its way from the same group, and the builder does nothing else while it is behind. |
| The old copy serves until a new one is whole | A reset would otherwise stop the chain for as long as the snapshot takes. It costs twice the memory meanwhile. |

## Settled IDs

The gateway remembers only recent IDs, so a wallet can repeat an old one for free, and a builder without them pays a round trip for each repeat.
At the reference load they grow by 3.8 billion a year.

- **A set in memory** would be 30 GB a year on every builder.
- **A Bloom filter** is smaller, but its false matches can be found by trying references offline, and each is a wrong prediction.
- **Eight bytes of each ID, in a table on disk,** was chosen. A pair that matches takes about 2^32 hashes to find, and buys one round trip.

A thread writes the table, so execution never waits for a sync, and the builder reads what is still unwritten from memory. If the disk falls 16 writes behind,
further ones are dropped, and fetched from Harrowgate later like those of any block that the builder missed. A builder works before it has them all:
waiting would make an empty disk an outage that grows with the chain's age. The table's lookups have not been timed at a year's size.

## After a wrong prediction

Going on at once repeats the mistake, since the copy has not changed. So the builder waits for the version that Harrowgate's reply names.

The first limit on that wait was 250 ms, chosen to be *under* a stagger, so that a slow feed would not move the lead. That was the wrong way round.
A lead whose feed was stuck made one entry every 290 ms, which was just often enough to keep a healthy standby from ever taking over: 20 bad legs took
5.8 s in the simulation. No seed showed it, because it breaks no promise; it was found by reading, and then written as a scenario. The wait is now
700 ms, so the standby takes over, and it is paid once: a builder with no standby then goes on at a round trip for each mistake.

We also considered ranking a builder last whenever any reply shows its copy to be old. Under overload every builder's copy is old, so each call would
wait for a stagger, and the overload would get worse.

"Caught up" means that execution has reached where the log ended *at the wrong prediction*. With the log's present end, a builder under steady load is
almost never caught up, and banks would wait out the whole second each time.

## Finding out about a bar

Only the reply to a call says that a builder is barred, and a standby makes none. A bar always comes with a new epoch of the list, so each builder makes one
empty call when it starts, and one in each epoch. Putting the bars in the heartbeat would have sent them to every follower ten times a second.
