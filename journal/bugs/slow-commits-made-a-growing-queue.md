# Commits that took longer than an interval made a queue that only grew

- **Topic:** Rules of the chain

**Found by** a model that tested [the fix for early timestamps](time-ahead-when-provers-are-short.md) from outside, between distant sites.

**How it showed.** With 500 ms between nodes and slow syncs, the wait for finality rose from 38 s to 102 s in eight minutes, at one transaction a second. With enough provers that had always been so.
With too few, long blocks had hidden it, so there the fix had made it worse.

**Cause.** Blocks commit one by one, which took about 3 s, and a block opened at every cut of 2 s. Only blocks that waited for a prover held the next one back.

**Fix.** A builder times the commits of blocks that already had their proofs. While those take over an interval and a queue has formed, it opens a block only once the log holds two commits' time for it.
The block opens late, and so is not dated ahead. Opening none at all while proved blocks wait would have stopped execution for as long as the whole pipeline takes to commit, and throughout a verifier's outage.

**Test.** `commits_that_take_longer_than_an_interval_make_no_queue_that_grows`, in the simulation. With commits of 1.5 s and blocks of 1 s for two minutes, the longest wait fell from 72 to 76 s, to 15 to 21 s.

**Cost.** In such a time a transaction is executed up to two commits' time after it arrives, and sees the time at which that happens.

## Commits that take longer than a finality time

**How it showed.** With commits of 3 s, and blocks and proofs of 1 s, transactions in the simulation still waited for 90 s after two minutes.

**Cause.** A block's span was capped at one finality time, in case the long commits had been outages. The remedy also ended whenever the queue had gone, and then a block opened at every cut until the next commit.

**Fix.** There is no cap. Once a queue has formed, a block spans one commit for as long as commits take over an interval. With no queue, a builder times them from its own submission, so slow verifiers do not count.
It spans only one then, since a commit takes longer for a longer block, and two could make both grow. A block opens at once if none is in flight, so an outage cannot leave the chain waiting.

**Test.** `commits_that_take_longer_than_a_finality_time_make_no_queue_that_lasts`, which allows 12 s, and demands the usual wait again once commits are quick.

**Cost.** Blocks stay long while commits are slow. Those that opened before two commits had been timed still have to be worked off, once for each lead.
